#!/usr/bin/env node
// SDK-6, UPG-2: `createNetworkFetch` has 512 connections for each server, and each subscription keeps
// one. With 600 subscriptions (credits and exits of 300 chains) the rest never start, and no other
// call is sent. A gateway admits 1,000 connections. The control opens 500.

import { importSdk, isControl, runScript, sleep, startDevnet } from "../harness/sdk.mjs";

const STREAM_COUNT = isControl ? 500 : 600;

await runScript(async () => {
  const { Client } = await importSdk();
  const { createNetworkFetch } = await importSdk("node");
  const devnet = await startDevnet(2);
  const { networkId } = devnet;
  const urls = [await devnet.enableTls()];
  const alice = await devnet.loadWallet("alice");
  const client = await Client.connect({ urls, networkId, fetch: createNetworkFetch(networkId) });
  const started = new Set();
  const errors = [];
  async function readStream(index) {
    const options = { chain: index % 2, fromHeight: 1n };
    for await (const _ of client.subscribeTransfers("credits", options)) started.add(index);
  }
  for (let index = 0; index < STREAM_COUNT; index++) {
    readStream(index).catch((error) => errors.push(error));
    await sleep(20);
  }
  for (let count = 0; count < 150 && started.size < STREAM_COUNT; count++) await sleep(100);
  if (started.size < 500) throw new Error(`${started.size} streams started: ${errors[0]}`);
  const startedAtMs = Date.now();
  const balance = await client.getBalance(0, alice.address, "0:0").catch((error) => error.code);
  return {
    holds: typeof balance === "bigint" && started.size === STREAM_COUNT,
    expected: `${STREAM_COUNT} started subscriptions and a balance`,
    got: `${started.size} started, ${errors.length} failed, and ${balance} after ${Date.now() - startedAtMs} ms`,
  };
});
