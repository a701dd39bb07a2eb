// The EIP-712 form of an operation, which an Ethereum key signs.

import { keccak_256 } from "@noble/hashes/sha3.js";
import { concatBytes, utf8ToBytes } from "@noble/hashes/utils.js";
import { hex } from "@scure/base";
import { U256BE } from "micro-packed";
import type { Action, Operation } from "./schema.js";

type TypedValue = string | number | boolean | TypedStruct[];
interface TypedStruct {
  [name: string]: TypedValue;
}

/** The parameter of `eth_signTypedData_v4`. A number that can exceed 2^53 is a string. */
export interface TypedData {
  types: Record<string, { name: string; type: string }[]>;
  primaryType: string;
  domain: { name: string; version: string; salt: string };
  message: TypedStruct;
}

/** Each field's type, name and value. */
type Fields = [string, string, string | number | boolean | Fields[]][];

function formatBytes(...digits: string[]): string {
  return `0x${digits.join("")}`;
}

function describeAction(action: Action): [string, Fields] {
  switch (action.kind) {
    case "withdraw": {
      const outputs = action.outputs.map((output): Fields => [
        ["uint32", "destination", output.destination],
        ["string", "recipient", output.recipient],
        ["string", "token", output.token],
        ["uint128", "amount", String(output.amount)],
        ["string", "reference", output.reference ?? ""],
        ["bool", "manual", output.claimMode === "manual"],
        ["bool", "returnable", output.returnable ?? false],
        ["uint32", "lifetimeSeconds", output.lifetimeSeconds ?? 0],
        ["bool", "sweep", output.sweep === true],
      ]);
      return ["Withdraw", [["Output[]", "outputs", outputs]]];
    }
    case "transfer":
      return [
        "Transfer",
        [
          ["string", "recipient", action.recipient],
          ["string", "token", action.token],
          ["uint128", "amount", String(action.amount)],
          ["string", "reference", action.reference ?? ""],
        ],
      ];
    case "issue": {
      const { recipient, operation } = action;
      const fields: Fields = [
        ["string", "recipient", recipient],
        ["uint32", "tokenIndex", operation.index],
        ["uint128", "amount", String(operation.amount)],
      ];
      if (operation.kind === "mint") return ["MintToken", fields];
      return ["CreateToken", [...fields, ["uint128", "supplyCap", String(operation.cap)]]];
    }
    case "setRecords": {
      const changes = action.changes.map(({ key, expected, record }): Fields => [
        ["bytes16", "key", formatBytes(key)],
        [
          "bytes",
          "expected",
          expected ? formatBytes(expected.runId, hex.encode(expected.value)) : "0x",
        ],
        ["bytes16", "runId", formatBytes(record.runId)],
        ["bytes", "value", formatBytes(hex.encode(record.value))],
      ]);
      return [
        "SetRecords",
        [
          ["string", "heldToken", action.heldToken],
          ["RecordChange[]", "changes", changes],
        ],
      ];
    }
    case "setTokenAuthority":
      return ["SetTokenAuthority", [["string", "authority", action.authority]]];
    case "setWallet":
      return [
        "SetWallet",
        [
          ["string", "wallet", action.wallet],
          ["string", "state", action.state],
        ],
      ];
    case "requireOpenWallets":
      return ["RequireOpenWallets", [["bool", "required", action.isRequired]]];
  }
}

/** Adds the type of `fields`, and that of their lists' items, to `types`. */
function buildStruct(typeName: string, fields: Fields, types: TypedData["types"]): TypedStruct {
  types[typeName] = fields.map(([type, name]) => ({ name, type }));
  const entries = fields.map(([type, name, value]): [string, TypedValue] => [
    name,
    Array.isArray(value) ? value.map((item) => buildStruct(type.slice(0, -2), item, types)) : value,
  ]);
  return Object.fromEntries(entries);
}

/** `operation` has been decoded, so its text is in the canonical form. */
export function buildTypedData(
  networkId: Uint8Array,
  sender: string,
  operation: Operation,
): TypedData {
  const { chain, transferId, validUntilMs, guard, action } = operation;
  const [primaryType, actionFields] = describeAction(action);
  const fields: Fields = [
    ["string", "sender", sender],
    ["uint32", "chain", chain],
    ...actionFields,
    ["bytes16", "transferId", formatBytes(transferId)],
    ["uint64", "validUntilMs", String(validUntilMs)],
    ["bytes", "guard", guard ? formatBytes(guard.key, guard.runId) : "0x"],
  ];
  const types = {
    EIP712Domain: [
      { name: "name", type: "string" },
      { name: "version", type: "string" },
      { name: "salt", type: "bytes32" },
    ],
  };
  const domain = { name: "Buttonwood", version: "2", salt: formatBytes(hex.encode(networkId)) };
  return { types, primaryType, domain, message: buildStruct(primaryType, fields, types) };
}

function encodeType(types: TypedData["types"], typeName: string): string {
  const fields = types[typeName] ?? [];
  // No struct has more than one list.
  const itemType = fields.find(({ type }) => type.endsWith("[]"))?.type.slice(0, -2);
  const members = fields.map(({ name, type }) => `${type} ${name}`).join(",");
  return `${typeName}(${members})${itemType ? encodeType(types, itemType) : ""}`;
}

function hashStruct(types: TypedData["types"], typeName: string, struct: TypedStruct): Uint8Array {
  const words = (types[typeName] ?? []).map(({ name, type }) => {
    const value = struct[name] ?? "";
    if (Array.isArray(value)) {
      return keccak_256(
        concatBytes(...value.map((item) => hashStruct(types, type.slice(0, -2), item))),
      );
    }
    if (type === "string") return keccak_256(utf8ToBytes(String(value)));
    if (type === "bytes") return keccak_256(hex.decode(String(value).slice(2)));
    if (type.startsWith("bytes")) return hex.decode(String(value).slice(2).padEnd(64, "0"));
    return U256BE.encode(BigInt(value));
  });
  return keccak_256(concatBytes(keccak_256(utf8ToBytes(encodeType(types, typeName))), ...words));
}

export function hashTypedData({ types, primaryType, domain, message }: TypedData): Uint8Array {
  const hashes = [
    hashStruct(types, "EIP712Domain", domain),
    hashStruct(types, primaryType, message),
  ];
  return keccak_256(concatBytes(Uint8Array.of(0x19, 0x01), ...hashes));
}
