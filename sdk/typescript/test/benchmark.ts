// Times signing, submitting, waiting, verifying and the deposit stream on a devnet: `npm run benchmark`.

import assert from "node:assert/strict";
import { startDevnet } from "@buttonwood/test-support/devnet";
import { Client, Registry, verifyOperationReceipt, Wallet } from "../src/index.js";
import {
  buildWithdrawal,
  generateAddress,
  readAliceSecretKey,
  requireReceipts,
} from "./support.js";

/** The operation count, and the outputs of each operation. */
const SHAPES = [
  [1, 1],
  [100, 1],
  [20_000, 1],
  [20, 1000],
] as const;
const RUN_COUNT = 3;

const devnet = await startDevnet(2);
try {
  const client = await Client.connect(devnet);
  const alice = await Wallet.fromSecretKey(await readAliceSecretKey(devnet));
  const recipient = await generateAddress();
  const rows = [];
  for (const [operationCount, outputCount] of SHAPES) {
    for (let runIndex = 0; runIndex < RUN_COUNT; runIndex++) {
      const row: Record<string, number> = { operationCount, outputCount };
      const measureStep = async <T>(name: string, runStep: () => T | Promise<T>) => {
        const startMs = performance.now();
        const result = await runStep();
        row[`${name}Ms`] = Number((performance.now() - startMs).toFixed(1));
        return result;
      };
      const fromHeight = (await client.getCertificate(1)).header.height + 1n;
      const action = buildWithdrawal(recipient, Array<bigint>(outputCount).fill(1n));
      const operations = await measureStep("sign", () =>
        Promise.all(
          Array.from({ length: operationCount }, () => client.signAction(alice, 0, action)),
        ),
      );
      const receipts = requireReceipts(
        await measureStep("submit", () => client.submitBatch(operations)),
      );
      await measureStep("verify", () => {
        const registry = new Registry(devnet.networkId, client.registry.encodedGenesis);
        for (const [index, { encoded }] of receipts.entries()) {
          verifyOperationReceipt(registry, encoded, operations[index] ?? assert.fail());
        }
      });
      await measureStep("deposits", async () => {
        let depositCount = 0;
        for await (const { deposits } of client.subscribeDeposits({ chain: 1, fromHeight })) {
          depositCount += deposits.length;
          if (depositCount === operationCount * outputCount) break;
        }
      });
      const later = await Promise.all(operations.map(() => client.signAction(alice, 0, action)));
      await measureStep("submitAndWait", async () => {
        const receipts = requireReceipts(await client.submitBatch(later));
        await Promise.all(receipts.map((receipt) => client.waitForSettlement(receipt)));
      });
      rows.push(row);
    }
  }
  console.table(rows);
} finally {
  await devnet.stop();
}
