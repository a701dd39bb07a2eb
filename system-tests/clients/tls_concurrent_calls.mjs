#!/usr/bin/env node
// A program waits for the settlement of a batch with `Promise.all`, over `createNetworkFetch`. Every
// transfer has settled before the first call. The control makes the same calls over plain HTTP.

import { importSdk, isControl, runScript, startDevnet } from "../harness/sdk.mjs";

const CALL_COUNT = Number(process.env.CALL_COUNT ?? 3000);

await runScript(async () => {
  const { Client } = await importSdk();
  const { createNetworkFetch } = await importSdk("node");
  const devnet = await startDevnet(2);
  const { networkId } = devnet;
  const tlsUrl = await devnet.enableTls();
  const alice = await devnet.loadWallet("alice");
  const sender = await Client.connect({ urls: [devnet.urls[0]], networkId });
  const output = {
    destination: 1,
    recipient: alice.address,
    token: "0:0",
    amount: 1n,
    claimMode: "automatic",
  };
  const operations = [];
  while (operations.length <= CALL_COUNT) {
    operations.push(await sender.signAction(alice, 0, { kind: "withdraw", outputs: [output] }));
  }
  const lastOperation = operations.pop();
  const receipts = await sender.submitBatch(operations);
  await sender.waitForSettlement(await sender.submit(lastOperation));

  const retryCounts = {};
  const onRetry = ({ message }) => (retryCounts[message] = (retryCounts[message] ?? 0) + 1);
  const transport = isControl
    ? { urls: [devnet.urls[0]] }
    : { urls: [tlsUrl], fetch: createNetworkFetch(networkId) };
  const client = await Client.connect({ ...transport, networkId, onRetry });
  const startedAtMs = Date.now();
  const results = await Promise.allSettled(
    receipts.map((receipt) => client.waitForSettlement(receipt)),
  );
  const failures = results.filter(({ status }) => status === "rejected");
  console.log(retryCounts, failures[0]?.reason.message ?? "");
  return {
    holds: failures.length === 0,
    expected: `all ${CALL_COUNT} calls of waitForSettlement to return their credits`,
    got: `${failures.length} failures after ${Date.now() - startedAtMs} ms`,
  };
});
