// A55, SDK-5: a retry's final error must cover another client's earlier signing of its transfer id.
// A proxy stands for a lying gateway. It repeats its first answer to GetNetworkInfo, whose checkpoint is
// signed but old, so the retry and its refusal end before that signing's time. That signing is held back
// until after the error. With --renewal the retry uses `submitWithRenewal`, and with --command it is
// `buttonwood transfer`, which uses the Rust SDK. With --control no answer is repeated.

import { once } from "node:events";
import { writeFileSync } from "node:fs";
import { createServer } from "node:http";
import { join } from "node:path";
import { buffer } from "node:stream/consumers";
import {
  addCleanup,
  importSdk,
  isControl,
  runScript,
  sleep,
  startDevnet,
  startProcess,
  temporaryDirectory,
} from "../harness/sdk.mjs";

const CHECKPOINT_AGE_MS = 3000;
const GRPC_PROXY_PORT = 9000;
const PAYER_SECRET_KEY = "17".repeat(32);

/** Returns the URL of a Connect proxy of the gateway at `url`. */
async function startStaleProxy(url) {
  let networkInfo;
  const server = createServer(async (request, response) => {
    const reply = await fetch(url + request.url, {
      method: "POST",
      headers: { "content-type": "application/proto" },
      body: await buffer(request),
    });
    const body = await buffer(reply.body);
    const isRepeated = !isControl && reply.ok && request.url.endsWith("/GetNetworkInfo");
    response.writeHead(reply.status, { "content-type": reply.headers.get("content-type") });
    response.end(isRepeated ? (networkInfo ??= body) : body);
  });
  await once(server.listen(0, "127.0.0.1"), "listening");
  addCleanup(() => server.close());
  return `http://127.0.0.1:${server.address().port}`;
}

/** Returns a function that runs a command with the payer's key, through a gRPC proxy of the gateway at `url`. */
async function startStaleCommands(devnet, url) {
  const script = join(import.meta.dirname, "../harness/stale_registry_proxy.mjs");
  await once(startProcess("node", [script, String(GRPC_PROXY_PORT), url]).stdout, "data");
  const proxyUrl = isControl ? url : `http://127.0.0.1:${GRPC_PROXY_PORT}`;
  const options = ["--url", proxyUrl, "--network", devnet.networkId];
  await devnet.runCommand(...options, "token", "list");
  const keyFile = join(temporaryDirectory, "payer.key");
  writeFileSync(keyFile, PAYER_SECRET_KEY, { mode: 0o600 });
  return (...args) =>
    devnet.runCommand(...options, ...args, "--key", keyFile).catch(({ stdout }) => {
      console.log(stdout);
      throw JSON.parse(stdout).error;
    });
}

await runScript(async () => {
  const { Client, Wallet, generateTransferId } = await importSdk();
  const devnet = await startDevnet(2);
  const { networkId, urls } = devnet;
  const alice = await devnet.loadWallet("alice");
  const payer = await Wallet.fromSecretKey(PAYER_SECRET_KEY);
  const buildAction = (recipient) => ({ kind: "transfer", recipient, token: "0:0", amount: 1000n });
  const firstWorker = await Client.connect({ networkId, urls: [urls[0]] });
  const retryWorker = await Client.connect({ networkId, urls: [await startStaleProxy(urls[1])] });
  const runCommand = await startStaleCommands(devnet, urls[1]);
  const payWallet = async ({ address }) =>
    firstWorker.submit(await firstWorker.signAction(alice, 0, buildAction(address)));
  const describeOutcome = (submission) =>
    submission.then(
      () => "a receipt",
      (error) => (error.retriable ? "a retriable error" : error.code),
    );

  await sleep(CHECKPOINT_AGE_MS);
  await payWallet(alice);
  const options = { transferId: generateTransferId() };
  const first = await firstWorker.signAction(payer, 0, buildAction(alice.address), options);
  const submitRetry = async () => {
    if (process.argv.includes("--command")) {
      const payment = [
        "--destination",
        "0",
        "--to",
        alice.address,
        "--token",
        "0:0",
        "--amount",
        "1000base",
      ];
      return runCommand("transfer", "--chain", "0", "--id", options.transferId, ...payment);
    }
    const retry = await retryWorker.signAction(payer, 0, buildAction(alice.address), options);
    console.log("valid_until_ms:", first.operation.validUntilMs, retry.operation.validUntilMs);
    return process.argv.includes("--renewal")
      ? retryWorker.submitWithRenewal(payer, retry)
      : retryWorker.submit(retry);
  };
  const retryOutcome = await describeOutcome(submitRetry());
  await payWallet(payer);
  const firstOutcome = await describeOutcome(firstWorker.submit(first));
  return {
    holds: retryOutcome === firstOutcome || (!isControl && retryOutcome === "a retriable error"),
    expected: "a final error of the retry to hold for the first signing too",
    got: `${retryOutcome}, and then ${firstOutcome}`,
  };
});
