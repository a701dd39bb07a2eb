// Statements against a real devnet, directly and through a proxy that alters them.

import assert from "node:assert/strict";
import { after, test } from "node:test";
import { startDevnet } from "@buttonwood/test-support/devnet";
import { Client, type Statement, Wallet } from "../src/index.js";
import {
  buildWithdrawal,
  createProxyHandler,
  generateAddress,
  readAliceSecretKey,
  startServer,
} from "./support.js";

const devnet = await startDevnet(2);
after(devnet.stop);
const client = await Client.connect(devnet);
const alice = await Wallet.fromSecretKey(await readAliceSecretKey(devnet));
const [token, recipient] = ["0:0", await generateAddress()];
const genesisBalance = await client.getBalance(0, alice.address, token);

const withdrawal = await client.signAction(alice, 0, buildWithdrawal(recipient, [3n, 4n]));
await client.waitForSettlement(await client.submit(withdrawal));
const first = await client.getStatement({ chain: 0, wallet: alice.address, token });
const payment = { kind: "transfer", recipient, token, amount: 5n } as const;
await client.submit(await client.signAction(alice, 0, payment));

async function collectLines(statement: Statement) {
  const lines = [];
  for await (const line of statement.listLines()) lines.push(line);
  return lines;
}

test("consecutive statements start at the genesis, and add up", async () => {
  const [opening, closing] = [genesisBalance, genesisBalance - 7n];
  assert.deepEqual(first.balances, [{ token, opening, closing, debitCount: 2n, creditCount: 0n }]);
  const debits = await collectLines(first);
  assert.deepEqual(
    debits.map(({ side, balance }) => [side, opening - balance]),
    [
      ["debit", 3n],
      ["debit", 7n],
    ],
  );
  const [credit] = await collectLines(await client.getStatement({ chain: 1, wallet: recipient }));
  assert.ok(Number(credit?.entry.bookedAtMs) >= Number(debits[0]?.entry.bookedAtMs));

  const lines = await collectLines(await client.getStatement({ chain: 0, fromMs: first.toMs }));
  assert.deepEqual(
    lines.map(({ side, entry }) => [side, entry.amount]),
    [
      ["debit", 5n],
      ["credit", 5n],
    ],
  );
});

test("a period that has not ended has no statement", async () => {
  const hasty = await Client.connect({ ...devnet, timeoutMs: 3000 });
  const statement = hasty.getStatement({ chain: 0, toMs: BigInt(Date.now() + 3_600_000) });
  await assert.rejects(statement, { retriable: true });
});

test("a statement that lacks an entry fails", async (context) => {
  const handler = createProxyHandler(devnet, (upstream) => ({
    async listStatementEntries(request) {
      const { entries, nextPageToken } = await upstream.listStatementEntries(request);
      return { entries: entries.slice(1), nextPageToken };
    },
  }));
  const proxied = await Client.connect({ ...devnet, urls: [await startServer(context, handler)] });
  const statement = await proxied.getStatement({ chain: 0, wallet: alice.address });
  await assert.rejects(collectLines(statement), { code: "INVALID_RESPONSE" });
});
