// References, records and guards, against a real network.

import assert from "node:assert/strict";
import { after, test } from "node:test";
import { startDevnet } from "@buttonwood/test-support/devnet";
import { type Action, Client, type Deposit, verifyOperationReceipt, Wallet } from "../src/index.js";
import { generateAddress, readAliceSecretKey } from "./support.js";

const devnet = await startDevnet(2);
after(devnet.stop);
const client = await Client.connect(devnet);
const alice = await Wallet.fromSecretKey(await readAliceSecretKey(devnet));

function buildPayment(recipient: string, destination: number, reference?: string): Action {
  const payment = { recipient, token: "0:0", amount: 1n, reference };
  if (destination === 0) return { kind: "transfer", ...payment };
  return { kind: "withdraw", outputs: [{ ...payment, destination, claimMode: "automatic" }] };
}

async function collectDeposits(chain: number, recipient: string, count: number) {
  const found: Deposit[] = [];
  for await (const { deposits } of client.subscribeDeposits({ chain, fromHeight: 1n })) {
    found.push(...deposits.filter((deposit) => deposit.recipient === recipient));
    if (found.length >= count) break;
  }
  return found;
}

test("deposits have the references of their payments", async () => {
  const recipient = await generateAddress();
  const references = ["INV-1", undefined, "\ufeff<é>\u{1f4b6}", "x".repeat(64)];
  assert.deepEqual(
    [0, 1, 2].map((chain) => client.registry.isChainUpgraded(chain)),
    [true, true, false],
  );
  for (const chain of [0, 1]) {
    for (const reference of references) {
      await client.submit(
        await client.signAction(alice, 0, buildPayment(recipient, chain, reference)),
      );
    }
    const deposits = await collectDeposits(chain, recipient, references.length);
    assert.deepEqual(
      deposits.map((deposit) => deposit.reference),
      references,
    );
    assert.ok(!("reference" in (deposits[1] ?? {})));
  }
});

test("a receipt is for no operation with another reference", async () => {
  const recipient = await generateAddress();
  for (const chain of [0, 1]) {
    for (const [paid, other] of [
      ["a", "b"],
      ["a", undefined],
      [undefined, "a"],
    ]) {
      const signed = await client.signAction(alice, 0, buildPayment(recipient, chain, paid));
      const { encoded } = await client.submit(signed);
      const operation = { ...signed.operation, action: buildPayment(recipient, chain, other) };
      assert.throws(
        () => verifyOperationReceipt(client.registry, encoded, { ...signed, operation }),
        {
          code: "VERIFICATION_FAILED",
        },
      );
    }
  }
});

test("an invalid reference is never signed", async () => {
  const nonText = ["a\n", "\u009b", "\u2028", "\u2029", "\ud800", "\uffff"];
  for (const reference of ["", "é".repeat(33), ...nonText, 7, null]) {
    for (const chain of [0, 1]) {
      const action = buildPayment(alice.address, chain, reference as string);
      await assert.rejects(client.signAction(alice, 0, action), { code: "INVALID_ARGUMENT" });
    }
  }
});

test("a guarded payment executes only under its record, and the feed verifies its epoch", async () => {
  const recipient = await generateAddress();
  const [key, runId] = ["01".repeat(16), "02".repeat(16)];
  const payGuarded = async () => {
    const options = { guard: { key, runId } };
    return client.submit(await client.signAction(alice, 0, buildPayment(recipient, 0), options));
  };
  await assert.rejects(payGuarded(), { code: "PRECONDITION_FAILED" });
  const record = { runId, value: Uint8Array.of(1, 2) };
  const changes = [{ key, expected: undefined, record }];
  await client.submit(
    await client.signAction(alice, 0, { kind: "setRecords", heldToken: "0:0", changes }),
  );
  assert.deepEqual(await client.getRecords(0, alice.address, [runId, key]), [undefined, record]);
  await payGuarded();
  assert.equal((await collectDeposits(0, recipient, 1)).length, 1);
});
