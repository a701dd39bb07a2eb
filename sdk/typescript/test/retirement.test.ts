// A sweep and a refund, against a real network.

import assert from "node:assert/strict";
import { after, test } from "node:test";
import { startDevnet } from "@buttonwood/test-support/devnet";
import {
  ButtonwoodError,
  Client,
  type Deposit,
  ReturnReason,
  Stage,
  verifyReturnReceipt,
  Wallet,
} from "../src/index.js";
import {
  buildWithdrawal,
  generateAddress,
  iterateMutations,
  readAliceSecretKey,
} from "./support.js";

const devnet = await startDevnet(2);
after(devnet.stop);
const client = await Client.connect(devnet);
const alice = await Wallet.fromSecretKey(await readAliceSecretKey(devnet));
const recipient = await generateAddress();

async function findDeposit(chain: number, isMatch: (deposit: Deposit) => boolean) {
  for await (const { deposits } of client.subscribeDeposits({ chain, fromHeight: 1n })) {
    const deposit = deposits.find(isMatch);
    if (deposit) return deposit;
  }
  throw new Error("the stream has ended");
}

await client.waitForSettlement(
  await client.submit(await client.signAction(alice, 0, buildWithdrawal(recipient, [5n]))),
);
const signed = await client.signAction(alice, 0, buildWithdrawal(recipient, [3n], "manual"));
const receipt = await client.submit(signed);

test("the authority sweeps a wallet, and both chains' deposits stay readable", async () => {
  await devnet.runCommand("operator", "drain-chain", "1", "--successor", "0");
  const payment = { recipient, token: "0:0", amount: 5n, sweep: true } as const;
  const outputs = [{ ...payment, destination: 0, claimMode: "automatic" } as const];
  const sweep = await client.submit(
    await client.signAction(alice, 1, { kind: "withdraw", outputs }),
  );
  const [credit] = await client.waitForSettlement(sweep);
  assert.deepEqual([credit?.exit.payment.sender, credit?.exit.payment.sweep], [recipient, true]);
  assert.equal((await findDeposit(0, (it) => it.recipient === recipient)).amount, 5n);
  const action = { kind: "transfer", recipient, token: "1:0", amount: 9n } as const;
  await client.submit(await client.signAction(alice, 1, action));
  assert.equal((await findDeposit(1, (it) => it.kind === "transfer")).amount, 9n);
});

test("a wait, a status and the deposits report a refund with its receipt", async () => {
  await devnet.runCommand("operator", "close-chain", "1");
  await devnet.runCommand("export-retirement", "--chain", "1", "--output-file", "1.retirement");
  const options = ["--retirement-file", "1.retirement", "--force", "--strand-balances"];
  await devnet.runCommand("operator", "retire-chain", "1", ...options);

  const failure: unknown = await client.waitForSettlement(receipt).catch((error: unknown) => error);
  assert.ok(failure instanceof ButtonwoodError && failure.returnReceipt, String(failure));
  const { encoded, exit, reason } = failure.returnReceipt;
  assert.deepEqual([exit, reason], [receipt.exits[0], ReturnReason.RETIRED_DESTINATION]);
  assert.deepEqual(
    [0, 1].map((chain) => client.registry.isChainRetired(chain)),
    [false, true],
  );
  const query = { source: 0, sender: alice.address, transferId: signed.operation.transferId };
  assert.equal((await client.getTransferStatus(query)).stage, Stage.RETURNED);
  for (const mutated of iterateMutations(encoded)) {
    let proven;
    try {
      proven = verifyReturnReceipt(client.registry, mutated).exit;
    } catch {
      continue;
    }
    // Only the fields that a refund's leaf lacks can differ.
    const { claimMode } = exit.payment;
    const payment = { ...proven.payment, recipient, claimMode, returnable: undefined };
    assert.deepEqual(
      { ...proven, destination: 1, payment },
      { ...exit, payment: { ...exit.payment, returnable: undefined } },
    );
  }
  const deposit = await findDeposit(0, (it) => it.kind === "credit" && it.returnOf !== undefined);
  const returnOf = { position: exit.position, reason };
  assert.deepEqual(deposit, {
    ...deposit,
    recipient: alice.address,
    amount: 3n,
    source: 0,
    returnOf,
  });
});
