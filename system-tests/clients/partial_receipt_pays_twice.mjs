// SDK-2, CLI-12: a withdrawal's receipt verifies with only some of its exits. A rerun of a finished payout
// takes the number of paid rows from such a receipt, and pays the other rows again under a new id.
//
// A local proxy drops the second exit from the answer to GetReceipt. The control's proxy changes nothing.

import { once } from "node:events";
import { writeFileSync } from "node:fs";
import { connect, createServer } from "node:http2";
import { join } from "node:path";
import { buffer } from "node:stream/consumers";
import {
  addCleanup,
  importSdk,
  isControl,
  runScript,
  startDevnet,
  temporaryDirectory,
} from "../harness/sdk.mjs";

/** `response` is a GetReceiptResponse. The receipt's epoch must have no exits but its own two. */
async function dropSecondExit(response) {
  if (response.length === 0) return response;
  const { receiptCoder, operationReceiptBodyCoder } = await importSdk("protocol/schema");
  const { hashExit } = await importSdk("protocol/hashes");
  // The field's tag has 1 byte, and its length 2.
  const { certificate, body } = receiptCoder.decode(Uint8Array.from(response.subarray(3)));
  const { kind, exits } = operationReceiptBodyCoder.decode(body).inclusion;
  if (kind !== "exits" || exits.length !== 2) return response;
  const inclusion = { kind, exits: [exits[0]], proof: [hashExit(exits[1])] };
  const receipt = receiptCoder.encode({
    certificate,
    body: operationReceiptBodyCoder.encode({ inclusion }),
  });
  return Buffer.from([0x0a, 0x80 | (receipt.length & 0x7f), receipt.length >> 7, ...receipt]);
}

async function startProxy(gatewayUrl) {
  const session = connect(gatewayUrl);
  addCleanup(() => session.destroy());
  const server = createServer().on("stream", (stream, { "accept-encoding": _, ...headers }) => {
    const request = session.request(headers).on("error", () => stream.destroy());
    stream.on("error", () => request.destroy()).pipe(request);
    request.on("response", async ({ "content-length": _, ...responseHeaders }) => {
      if (stream.destroyed) return;
      stream.respond(responseHeaders);
      if (isControl || !headers[":path"].endsWith("/GetReceipt")) request.pipe(stream);
      else stream.end(await dropSecondExit(await buffer(request)));
    });
  });
  await once(server.listen(0, "127.0.0.1"), "listening");
  return `http://127.0.0.1:${server.address().port}`;
}

await runScript(async () => {
  const { Client, Wallet, generateSecretKey } = await importSdk();
  const devnet = await startDevnet(2);
  const { address } = await Wallet.fromSecretKey(generateSecretKey());
  const rows = [
    "destination,recipient,token,amount",
    `1,${address},DEV0,1base`,
    `1,${address},DEV0,1000base`,
  ];
  writeFileSync(join(temporaryDirectory, "payouts.csv"), rows.join("\n"));
  const payout = [
    "transfer",
    "--key",
    devnet.getKeyFile("alice"),
    "--chain",
    "0",
    "--file",
    "payouts.csv",
    "--name",
    "january",
  ];
  await devnet.runCommand(...payout);
  const options = [
    "--url",
    await startProxy(devnet.urls[0]),
    "--network",
    devnet.networkId,
    "--timeout-seconds",
    "10",
  ];
  const rerun = devnet.runCommand(...options, ...payout);
  const exitCode = await rerun.then(
    (report) => (console.log(report), 0),
    (error) => (console.log(error.stdout), error.code),
  );
  if (isControl && exitCode !== 0) throw new Error(`the rerun exited with code ${exitCode}`);
  const balance = await (await Client.connect(devnet)).getBalance(1, address, "0:0");
  return {
    holds: balance === 1001n,
    expected: "the recipient to hold 1001",
    got: `${balance}, and exit code ${exitCode} from the rerun`,
  };
});
