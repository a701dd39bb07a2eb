// A gRPC proxy that repeats its first answer to GetNetworkInfo, so that each new client has the registry of one
// that connected before a change. Arguments: the port to listen on, and the gateway's URL.

import { connect, createServer } from "node:http2";

const [port, gatewayUrl] = process.argv.slice(2);
const gateway = connect(gatewayUrl);
let networkInfo;

createServer()
  .on("stream", (stream, headers) => {
    stream.on("error", () => undefined);
    const isNetworkInfo = headers[":path"].endsWith("/GetNetworkInfo");
    const response = (isNetworkInfo && networkInfo) || { chunks: [], trailers: {} };
    const sendHeaders = () => {
      const isComplete = "grpc-status" in response.headers;
      if (!stream.destroyed) {
        stream.respond(response.headers, { endStream: isComplete, waitForTrailers: !isComplete });
      }
    };
    stream.on("wantTrailers", () => stream.sendTrailers(response.trailers));
    if (response === networkInfo) {
      sendHeaders();
      stream.resume().end(Buffer.concat(response.chunks));
      return;
    }
    const request = gateway.request(headers).on("error", () => stream.destroy());
    request.on("response", (received) => ((response.headers = received), sendHeaders()));
    request.on("trailers", (received) => (response.trailers = received));
    if (isNetworkInfo) {
      request.on("data", (chunk) => response.chunks.push(chunk));
      request.on("end", () => (networkInfo ??= response));
    }
    stream.on("close", () => request.close());
    stream.pipe(request).pipe(stream);
  })
  .listen(Number(port), "127.0.0.1", () => console.log("listening"));
