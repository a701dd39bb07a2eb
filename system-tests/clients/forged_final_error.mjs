// P7: a gateway executes an operation and reports a final error, which the client believes.
// A proxy stands for that gateway. In the control it returns the true response.

import { once } from "node:events";
import { createServer } from "node:http";
import { buffer } from "node:stream/consumers";
import { create, toBinary } from "@bufbuild/protobuf";
import {
  addCleanup,
  getSdkDirectory,
  importSdk,
  isControl,
  runScript,
  startDevnet,
} from "../harness/sdk.mjs";

await runScript(async () => {
  const { Client } = await importSdk();
  const { SubmitBatchResponseSchema: schema } = await import(`${getSdkDirectory()}/src/proto.js`);
  const error = { code: "INSUFFICIENT_BALANCE", retriable: false };
  const forgery = toBinary(schema, create(schema, { results: [{ error }] }));
  const devnet = await startDevnet(1);
  const headers = { "content-type": "application/proto" };
  const proxy = createServer(async (request, response) => {
    const options = { method: "POST", headers, body: await buffer(request) };
    const reply = await fetch(devnet.urls[0] + request.url, options);
    const body = await buffer(reply.body);
    const isForged = !isControl && request.url.endsWith("/SubmitBatch");
    response.writeHead(reply.status, headers).end(isForged ? forgery : body);
  });
  await once(proxy.listen(0, "127.0.0.1"), "listening");
  addCleanup(() => proxy.close());

  const urls = [`http://127.0.0.1:${proxy.address().port}`];
  const client = await Client.connect({ networkId: devnet.networkId, urls });
  const alice = await devnet.loadWallet("alice");
  const payment = { kind: "transfer", recipient: alice.address, token: "0:0", amount: 1n };
  const signed = await client.signAction(alice, 0, payment);
  const result = await client.submit(signed).catch((error) => error);
  await (await Client.connect(devnet)).submit(signed);
  return {
    holds: result.retriable !== false,
    expected: "no final error for an executed operation",
    got: result.code ?? "a receipt",
  };
});
