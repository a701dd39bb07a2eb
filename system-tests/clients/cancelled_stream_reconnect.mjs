#!/usr/bin/env node
// `TransferStream::receive_epoch` is documented as cancel-safe. In a `select!` loop whose other branch
// is ready every 2 ms, the stream never reconnects after its gateway restarts, and returns no error.
// The control's other branch is ready every 200 ms. Both restart the gateway.

import { createInterface } from "node:readline";
import {
  buildRustExample,
  importSdk,
  isControl,
  runScript,
  sleep,
  startDevnet,
  startProcess,
} from "../harness/sdk.mjs";

const INTERVAL_MS = process.env.INTERVAL_MS ?? (isControl ? "200" : "2");
/** Above the SDK's retry deadline of 60 s. */
const TIMEOUT_MS = 65_000;

await runScript(async () => {
  const program = buildRustExample("select_subscriber");
  const { Client } = await importSdk();
  const devnet = await startDevnet(2);
  const client = await Client.connect(devnet);
  const alice = await devnet.loadWallet("alice");
  let [creditCount, errorCount] = [0, 0];
  createInterface(startProcess(program, [INTERVAL_MS, ...devnet.urls]).stdout).on(
    "line",
    (line) => {
      if (line.startsWith("credits ")) creditCount += Number(line.split(" ")[1]);
      else errorCount++;
    },
  );
  async function settleTransfer() {
    const output = {
      destination: 1,
      recipient: alice.address,
      token: "0:0",
      amount: 1n,
      claimMode: "automatic",
    };
    const signed = await client.signAction(alice, 0, { kind: "withdraw", outputs: [output] });
    await client.waitForSettlement(await client.submit(signed));
  }
  async function waitForCredits(expectedCount) {
    const startedAtMs = Date.now();
    while (creditCount < expectedCount && Date.now() - startedAtMs < TIMEOUT_MS) await sleep(100);
    return Date.now() - startedAtMs;
  }

  await settleTransfer();
  await waitForCredits(1);
  if (creditCount !== 1) throw new Error("the stream did not yield the first credit");
  devnet.signalNode("gateway-0", "SIGTERM");
  await sleep(3000);
  for (let index = 0; index < 5; index++) await settleTransfer();
  const waitMs = await waitForCredits(6);
  return {
    holds: creditCount === 6,
    expected: "the 5 credits that settled after the restart of gateway-0",
    got: `${creditCount - 1} credits and ${errorCount} errors after ${waitMs} ms`,
  };
});
