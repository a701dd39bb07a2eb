// Outflow limits and the token authority, against a real network.

import assert from "node:assert/strict";
import { after, test } from "node:test";
import { startDevnet } from "@buttonwood/test-support/devnet";
import { Client, generateSecretKey, Wallet } from "../src/index.js";
import { buildWithdrawal, generateAddress, readAliceSecretKey } from "./support.js";

const devnet = await startDevnet(2);
after(devnet.stop);
const client = await Client.connect(devnet);
const alice = await Wallet.fromSecretKey(await readAliceSecretKey(devnet));

test("a withdrawal above the capacity is refused, and one above the level waits", async () => {
  const limit = ["--capacity", "100base", "--refill-per-second", "0base"];
  await devnet.runCommand("operator", "set-outflow-limit", "0", "0:0", ...limit);
  const recipient = await generateAddress();
  const sign = (amount: bigint) =>
    client.signAction(alice, 0, buildWithdrawal(recipient, [amount]));
  const exceeded = { code: "OUTFLOW_LIMIT_EXCEEDED", retriable: false };
  await assert.rejects(client.submit(await sign(101n)), exceeded);
  await client.waitForSettlement(await client.submit(await sign(70n)));
  const { outflowLimits } = await client.getChainRules(0);
  const expected = { capacity: 100n, refillPerSecond: 0n, available: 30n };
  assert.deepEqual(outflowLimits, new Map([["0:0", expected]]));

  const waiting = await sign(40n);
  const reached = { code: "OUTFLOW_LIMIT_REACHED", retriable: true };
  const shortClient = await Client.connect({ ...devnet, timeoutMs: 8000 });
  await assert.rejects(shortClient.submit(waiting), reached);
  await devnet.runCommand("operator", "set-outflow-limit", "0", "0:0", "--remove");
  await client.submit(waiting);
});

test("only the new authority issues, and the feed verifies the epochs of both changes", async () => {
  const successor = await Wallet.fromSecretKey(generateSecretKey());
  const handOver = { kind: "setTokenAuthority", authority: successor.address } as const;
  await client.submit(await client.signAction(alice, 0, handOver));
  assert.equal((await client.getChainRules(0)).tokenAuthority, successor.address);
  const recipient = await generateAddress();
  const operation = { kind: "create", amount: 1n, cap: 1n } as const;
  let index = 0;
  const createToken = async (wallet: Wallet) =>
    client.submit(
      await client.signAction(wallet, 0, {
        kind: "issue",
        recipient,
        operation: { ...operation, index: ++index },
      }),
    );
  await assert.rejects(createToken(alice), { code: "PERMISSION_DENIED" });
  await createToken(successor);

  await devnet.runCommand("operator", "replace-token-authority", "0", alice.address);
  await assert.rejects(createToken(successor), { code: "PERMISSION_DENIED" });
  await createToken(alice);
  const payment = { kind: "transfer", recipient, token: "0:0", amount: 2n } as const;
  await client.submit(await client.signAction(alice, 0, payment));
  for await (const { deposits } of client.subscribeDeposits({ chain: 0, fromHeight: 1n })) {
    if (deposits.some((it) => it.recipient === recipient && it.amount === 2n)) break;
  }
});
