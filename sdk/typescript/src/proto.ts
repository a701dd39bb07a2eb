// The generated protobuf messages and service descriptor, exported as "@buttonwood/sdk/proto".

export * from "./generated/buttonwood/v1/chain_operator_pb.js";
export * from "./generated/buttonwood/v1/history_pb.js";
export * from "./generated/buttonwood/v1/service_pb.js";
export * from "./generated/buttonwood/v1/statement_pb.js";
export * from "./generated/buttonwood/v1/types_pb.js";
