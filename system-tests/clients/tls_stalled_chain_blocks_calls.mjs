#!/usr/bin/env node
// P5, ISO-5: reads that wait for one stopped chain take all 512 connections of `createNetworkFetch`,
// so a payment on a healthy chain waits for them. The control stops no chain.

import {
  addCleanup,
  importSdk,
  isControl,
  runScript,
  sleep,
  startDevnet,
} from "../harness/sdk.mjs";

const READ_COUNT = 600;
const MAX_DURATION_MS = 4000;

await runScript(async () => {
  const { Client, Wallet, generateSecretKey } = await importSdk();
  const { createNetworkFetch } = await importSdk("node");
  const devnet = await startDevnet(2);
  const { networkId } = devnet;
  const urls = [await devnet.enableTls()];
  const alice = await devnet.loadWallet("alice");
  const client = await Client.connect({ urls, networkId, fetch: createNetworkFetch(networkId) });
  const recipient = (await Wallet.fromSecretKey(generateSecretKey())).address;
  const action = { kind: "transfer", recipient, token: "0:0", amount: 1n };
  const signed = await client.signAction(alice, 0, action);
  await client.getBalance(1, alice.address, "1:0");
  for (const index of isControl ? [] : [0, 1, 2]) {
    devnet.signalNode(`chain-1-replica-${index}`, "SIGSTOP");
    addCleanup(() => devnet.signalNode(`chain-1-replica-${index}`, "SIGCONT"));
  }
  for (let index = 0; index < READ_COUNT; index++) {
    client.getBalance(1, alice.address, "1:0").catch(() => {});
    if (index % 20 === 0) await sleep(50);
  }
  await sleep(2000);
  const startedAtMs = Date.now();
  const outcome = await client.submit(signed).then(
    () => "a receipt",
    (error) => error.code,
  );
  const durationMs = Date.now() - startedAtMs;
  return {
    holds: durationMs < MAX_DURATION_MS,
    expected: `a receipt of the healthy chain within ${MAX_DURATION_MS} ms`,
    got: `${outcome} after ${durationMs} ms`,
  };
});
