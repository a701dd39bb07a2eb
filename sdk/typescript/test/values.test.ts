// Amounts, addresses, Merkle proofs and signing, without a network.

import assert from "node:assert/strict";
import { createHash } from "node:crypto";
import { test } from "node:test";
import { ConnectError } from "@connectrpc/connect";
import { ed25519 } from "@noble/curves/ed25519.js";
import { classifyAttemptError } from "../src/error.js";
import {
  type Action,
  decodeSignedOperation,
  encodeSignedOperation,
  formatAmount,
  generateTransferId,
  MAX_AMOUNT,
  normalizeAddress,
  parseAmount,
  signOperation,
  Wallet,
} from "../src/index.js";
import { isSignatureValid } from "../src/protocol/hashes.js";
import { computeRoot, computeRootFromProof } from "../src/protocol/merkle.js";
import { buildWithdrawal } from "./support.js";

const NETWORK_ID = "11".repeat(32);
const wallet = await Wallet.fromSecretKey(`\ufeff${"AB".repeat(32)}\r\n`);

function signAction(action: Action, chain = 0) {
  const operation = { chain, transferId: generateTransferId(), validUntilMs: 1n, action };
  return signOperation(NETWORK_ID, wallet, operation);
}

test("an encrypted key file is refused by name", async () => {
  const text = `buttonwood-encrypted-key-1 ${wallet.address} 00\n`;
  await assert.rejects(Wallet.fromSecretKey(text), /INVALID_ARGUMENT: .*encrypted key file/);
});

test("a failed fetch names the TLS or socket error", () => {
  const failure = new TypeError("fetch failed", { cause: new Error("self-signed certificate") });
  const { reason } = classifyAttemptError(ConnectError.from(failure), "https://gateway");
  assert.equal(reason, "no answer from https://gateway: fetch failed: self-signed certificate");
});

test("amounts convert exactly in both directions", () => {
  const cases: [string, number, bigint][] = [
    ["0", 0, 0n],
    ["100", 0, 100n],
    ["100", 2, 10_000n],
    ["0.000000000000000001", 18, 1n],
    ["9007199254740993.1", 6, 9_007_199_254_740_993_100_000n],
    ["3.40282366920938463463374607431768211455", 38, MAX_AMOUNT],
  ];
  for (const [text, decimals, amount] of cases) {
    assert.equal(parseAmount(text, decimals), amount);
    assert.equal(formatAmount(amount, decimals), text);
  }
  assert.equal(parseAmount(" 1.500 ", 1), 15n);
});

test("an amount that is ambiguous, inexact or too large is refused", () => {
  const texts = ["", ".", "1.001", "1,000", "1 000", "-1", "1e3", "0x10", "١", String(MAX_AMOUNT)];
  for (const text of [...texts, 0.1 as unknown as string]) {
    assert.throws(() => parseAmount(text, 2), { code: "INVALID_AMOUNT" }, text);
  }
  assert.throws(() => parseAmount("1", 39), { code: "INVALID_ARGUMENT" });
  assert.throws(() => formatAmount(-1n, 2), { code: "INVALID_AMOUNT" });
});

test("an address ignores case and surrounding spaces, and a typo is refused", () => {
  assert.equal(normalizeAddress(` ${wallet.address.toUpperCase()}\r`), wallet.address);
  const mistyped = wallet.address.replace(/.$/, (last) => (last === "q" ? "p" : "q"));
  assert.throws(() => normalizeAddress(mistyped), { code: "INVALID_ADDRESS" });
});

test("a malformed secret key is refused without being quoted", async () => {
  const message = "INVALID_ARGUMENT: secretKey is not 64 hexadecimal digits";
  await assert.rejects(Wallet.fromSecretKey("ab".repeat(31)), { message });
});

test("an operation with a field out of range is not signed", async () => {
  const transfer = {
    kind: "transfer",
    recipient: wallet.address,
    token: "0:0",
    amount: 1n,
  } as const;
  const cases: [object, string][] = [
    [{ amount: 1 }, "INVALID_AMOUNT"],
    [{ amount: MAX_AMOUNT + 1n }, "INVALID_AMOUNT"],
    [{ token: "0:4294967296" }, "INVALID_ARGUMENT"],
    [{ token: "USD" }, "INVALID_ARGUMENT"],
    [{ recipient: "bw1" }, "INVALID_ADDRESS"],
    [{ kind: "burn" }, "INVALID_ARGUMENT"],
    [buildWithdrawal(wallet.address, [1n], "other" as "manual"), "INVALID_ARGUMENT"],
    [buildWithdrawal(wallet.address, Array<bigint>(1001).fill(1n)), "REQUEST_TOO_LARGE"],
  ];
  for (const [fields, code] of cases) {
    await assert.rejects(signAction({ ...transfer, ...fields }), { code });
  }
  for (const chain of [-1, 0.5, 2 ** 32]) {
    await assert.rejects(signAction(transfer, chain), { code: "INVALID_ARGUMENT" });
  }
});

test("a signed operation survives encoding, and later changes to its input", async () => {
  const action = { kind: "transfer" as const, recipient: wallet.address, token: "0:0", amount: 1n };
  const signed = await signAction(action);
  action.amount = 2n;
  assert.deepEqual(signed.operation.action, { ...action, amount: 1n });
  const encoded = encodeSignedOperation(signed);
  assert.deepEqual(decodeSignedOperation(encoded), signed);
  assert.throws(() => decodeSignedOperation(Uint8Array.of(...encoded, 0)), /malformed/);
});

test("a key of small order verifies nothing", () => {
  const identity = ed25519.Point.ZERO.toBytes();
  const signature = Uint8Array.of(...identity, ...new Uint8Array(32));
  assert.ok(ed25519.verify(signature, identity, identity, { zip215: true }));
  assert.ok(!isSignatureValid(identity, identity, signature));
});

test("a Merkle proof needs ascending indexes below the size, and exactly its hashes", () => {
  const createLeaf = (index: number) => {
    return { index: BigInt(index), hash: new Uint8Array(32).fill(index) };
  };
  const hashNode = (left: Uint8Array, right: Uint8Array) =>
    Uint8Array.from(createHash("sha256").update("\x01").update(left).update(right).digest());
  const [first, second, third] = [createLeaf(0), createLeaf(1), createLeaf(2)];
  const root = hashNode(hashNode(first.hash, second.hash), third.hash);
  assert.deepEqual(computeRoot([first.hash, second.hash, third.hash]), root);
  assert.deepEqual(computeRootFromProof(3n, [first, third], [second.hash]), root);
  for (const leaves of [[], [first, first], [third, first], [first, createLeaf(3)]]) {
    assert.throws(() => computeRootFromProof(3n, leaves, [root]), /ascending/);
  }
  assert.throws(() => computeRootFromProof(3n, [first, third], []), /too few/);
  assert.throws(() => computeRootFromProof(3n, [first, third], [root, root]), /unused/);
});
