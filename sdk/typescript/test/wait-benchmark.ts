// Compares the client's CPU time for a transfer with and without `waitForSettlement`: `npm run benchmark:wait`.

import { startDevnet } from "@buttonwood/test-support/devnet";
import { Client, Wallet } from "../src/index.js";
import { buildWithdrawal, generateAddress, readAliceSecretKey } from "./support.js";

const TRANSFER_COUNT = 3000;
/** The first warms the compiler up. */
const RUN_COUNT = 11;

const devnet = await startDevnet(2);
try {
  const client = await Client.connect(devnet);
  const alice = await Wallet.fromSecretKey(await readAliceSecretKey(devnet));
  const action = buildWithdrawal(await generateAddress(), [1n]);
  const measureCpuMs = async (waits: boolean) => {
    const start = process.cpuUsage();
    const sendTransfer = async () => {
      const receipt = await client.submit(await client.signAction(alice, 0, action));
      if (waits) await client.waitForSettlement(receipt);
    };
    await Promise.all(Array.from({ length: TRANSFER_COUNT }, sendTransfer));
    const { user, system } = process.cpuUsage(start);
    return Math.round((user + system) / TRANSFER_COUNT) / 1000;
  };
  const rows = [];
  for (let runIndex = 0; runIndex < RUN_COUNT; runIndex++) {
    const [withoutWaitMs, withWaitMs] = [await measureCpuMs(false), await measureCpuMs(true)];
    rows.push({
      withoutWaitMs,
      withWaitMs,
      percent: Math.round((100 * withoutWaitMs) / withWaitMs),
    });
  }
  console.table(rows);
  const percents = rows.slice(1).map(({ percent }) => percent);
  console.log(`mean share of the rate: ${percents.reduce((a, b) => a + b) / percents.length}%`);
} finally {
  await devnet.stop();
}
