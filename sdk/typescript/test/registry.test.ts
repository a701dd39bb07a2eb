// Registry entries and key rotations in a network whose secret keys the test holds.

import assert from "node:assert/strict";
import { test } from "node:test";
import { ed25519 } from "@noble/curves/ed25519.js";
import { hex } from "@scure/base";
import { Registry, verifyClaimReceipt } from "../src/index.js";
import { buildStatement, Domain, hashLeaf, hashParts } from "../src/protocol/hashes.js";
import { computeRoot, computeRootFromProof } from "../src/protocol/merkle.js";
import {
  checkpointCoder,
  genesisCoder,
  type RegistryEntry,
  registryEntryCoder,
  registryUpdateCoder,
  retirementStatementCoder,
  type SignedCheckpoint,
} from "../src/protocol/schema.js";
import { iterateMutations } from "./support.js";

const ZERO_HASH = new Uint8Array(32);
const [oldOperator, newOperator] = [ed25519.keygen(), ed25519.keygen()];
const [oldAggregator, newAggregator] = [ed25519.keygen(), ed25519.keygen()];
type KeyPair = typeof oldOperator;

const genesis = genesisCoder.encode({
  timeMs: 0n,
  operatorKey: oldOperator.publicKey,
  aggregatorKey: oldAggregator.publicKey,
  protocolVersion: undefined,
  attestationThreshold: 1,
  checkerKeys: [ed25519.keygen().publicKey],
  chains: [],
  listedTokens: [],
});
const networkId = hashParts(Domain.genesis, genesis);

function createRegistry(...entries: Uint8Array[]): Registry {
  return new Registry(hex.encode(networkId), genesis, entries);
}

function signStatement(key: KeyPair, domain: Parameters<typeof hashParts>[0], encoded: Uint8Array) {
  return ed25519.sign(buildStatement(domain, networkId, encoded), key.secretKey);
}

function signEntry(
  key: KeyPair,
  version: number,
  change: RegistryEntry["change"],
  retirement?: RegistryEntry["retirement"],
): Uint8Array {
  const update = registryUpdateCoder.encode({ version, change });
  const signature = signStatement(key, Domain.registryUpdate, update);
  return registryEntryCoder.encode({ version, change, signature, retirement });
}

function signCheckpoint(key: KeyPair, sequence: bigint, fields = {}): SignedCheckpoint {
  const roots = { previousHash: ZERO_HASH, headersRoot: ZERO_HASH, networkRoot: ZERO_HASH };
  const counts = { registryVersion: 0, headerCount: 0, chainCount: 0 };
  const checkpoint = { sequence, timeMs: 0n, ...roots, ...counts, ...fields };
  const signature = signStatement(key, Domain.checkpoint, checkpointCoder.encode(checkpoint));
  return { checkpoint, signature };
}

function hashRetiredLeaf({ checkpoint }: SignedCheckpoint): Uint8Array {
  const hash = hashParts(Domain.checkpoint, checkpointCoder.encode(checkpoint));
  return hashLeaf(Domain.retiredCheckpoint, hash);
}

const [first, second] = [signCheckpoint(oldAggregator, 1n), signCheckpoint(oldAggregator, 2n)];
const rotation = { kind: "rotateAggregatorKey", key: newAggregator.publicKey } as const;

function signRetirement(
  key: KeyPair,
  version = 1,
  pinned = [first, second],
): RegistryEntry["retirement"] {
  const checkpointsRoot = computeRoot(pinned.map(hashRetiredLeaf));
  const fields = { version, checkpointCount: BigInt(pinned.length), checkpointsRoot };
  const statement = retirementStatementCoder.encode(fields);
  return { ...fields, signature: signStatement(key, Domain.keyRetirement, statement) };
}

const rotationEntry = signEntry(oldOperator, 1, rotation, signRetirement(newAggregator));

test("a revert voids the checkpoints after its cut, and pins no further one", () => {
  const nextAggregator = newOperator;
  const change = {
    kind: "revertCheckpoints",
    key: nextAggregator.publicKey,
    keyVersion: 0,
  } as const;
  const signRevert = (pinned: SignedCheckpoint[]) =>
    signEntry(oldOperator, 2, change, signRetirement(nextAggregator, 2, pinned));
  const registry = createRegistry();
  const extension = signRevert([first, second, signCheckpoint(oldAggregator, 3n)]);
  assert.throws(() => registry.applyEntries([rotationEntry, extension]), /not pinned/);

  registry.applyEntries([rotationEntry, signRevert([first])]);
  registry.verifyCheckpoint(first, []);
  registry.verifyCheckpoint(signCheckpoint(nextAggregator, 2n), []);
  assert.throws(() => registry.verifyCheckpoint(second, [hashRetiredLeaf(first)]), /not signed/);
  assert.throws(
    () => registry.verifyCheckpoint(signCheckpoint(newAggregator, 3n), []),
    /not signed/,
  );
});

test("a retired aggregator key vouches only for its pinned checkpoints", () => {
  const registry = createRegistry();
  const proof = [hashRetiredLeaf(second)];
  const forged = signCheckpoint(oldAggregator, 1n, { timeMs: 1n });
  const [oldThird, newThird] = [
    signCheckpoint(oldAggregator, 3n),
    signCheckpoint(newAggregator, 3n),
  ];
  // The signature cache must not carry these across the rotation.
  for (const signed of [first, forged, oldThird]) registry.verifyCheckpoint(signed, []);
  assert.throws(() => registry.verifyCheckpoint(newThird, []), /not signed/);

  registry.applyEntries([rotationEntry]);
  registry.verifyCheckpoint(first, proof);
  registry.verifyCheckpoint(newThird, []);
  const refusals: [SignedCheckpoint, Uint8Array[], RegExp][] = [
    [first, [], /retired key/],
    [forged, proof, /retired key/],
    [oldThird, [], /not signed/],
    [signCheckpoint(newAggregator, 1n), proof, /not signed/],
    [signCheckpoint(oldAggregator, 0n), proof, /not signed/],
    [newThird, proof, /not retired/],
    [signCheckpoint(newAggregator, 3n, { registryVersion: 2 }), [], /needs registry version 2/],
  ];
  for (const [signed, retirementProof, message] of refusals) {
    assert.throws(() => registry.verifyCheckpoint(signed, retirementProof), message);
  }
});

test("exactly an aggregator key rotation needs a retirement, signed by the new key", () => {
  const otherChange = { kind: "setAttestationThreshold", threshold: 1 } as const;
  for (const entry of [
    signEntry(oldOperator, 1, rotation),
    signEntry(oldOperator, 1, rotation, signRetirement(oldAggregator)),
    signEntry(oldOperator, 1, otherChange, signRetirement(newAggregator)),
  ]) {
    assert.throws(() => createRegistry(entry), /retirement/);
  }
});

test("an entry needs the next version and the current operator key", () => {
  const handover = { kind: "rotateOperatorKey", key: newOperator.publicKey } as const;
  const listing = { token: "0:1", symbol: "USD", decimals: 6 };
  const change = { kind: "listToken", listing } as const;
  const firstEntry = signEntry(oldOperator, 1, handover);
  const registry = createRegistry(firstEntry);
  const applySecond = (entry: Uint8Array) => registry.applyEntries([firstEntry, entry]);
  assert.throws(() => applySecond(signEntry(oldOperator, 2, change)), /not signed/);
  assert.throws(() => applySecond(signEntry(newOperator, 3, change)), /does not follow/);
  assert.throws(() => registry.applyEntries([rotationEntry]), /has changed/);
  assert.equal(registry.tokens.size, 0);
  applySecond(signEntry(newOperator, 2, change));
  assert.deepEqual([registry.version, registry.getTokenListing("USD")], [2, listing]);
});

test("only a recovery that drops no rotation replaces a registry", () => {
  const pause = signEntry(oldOperator, 1, { kind: "setChainActive", chain: 0, isActive: false });
  const threshold = signEntry(oldOperator, 1, { kind: "setAttestationThreshold", threshold: 1 });
  const handover = { kind: "rotateOperatorKey", key: newOperator.publicKey } as const;
  const recovered = createRegistry(pause).findSuccessor([rotationEntry]);
  assert.deepEqual(recovered?.encodedEntries, [rotationEntry]);
  assert.equal(recovered.findSuccessor([pause]), undefined);
  assert.equal(recovered.findSuccessor([rotationEntry]), undefined);
  assert.equal(createRegistry(pause).findSuccessor([threshold]), undefined);
  const rotated = createRegistry(signEntry(oldOperator, 1, handover));
  assert.equal(rotated.findSuccessor([rotationEntry]), undefined);
  const forged = signEntry(newOperator, 1, rotation, signRetirement(newAggregator));
  assert.throws(() => createRegistry(pause).findSuccessor([forged]), /not signed/);
});

test("a change to any byte of an entry is refused", () => {
  for (const altered of iterateMutations(rotationEntry)) {
    assert.throws(() => createRegistry(altered), { code: "VERIFICATION_FAILED" });
  }
});

test("a Merkle proof needs 32-byte hashes and bigint positions", () => {
  const verificationFailed = { code: "VERIFICATION_FAILED" };
  const leaf = { index: 0n, hash: ZERO_HASH };
  assert.deepEqual(computeRootFromProof(1n, [leaf], []), ZERO_HASH);
  const invalidHashes = [0, 31, 33].map((length): unknown => new Uint8Array(length));
  invalidHashes.push("0".repeat(32), Array(32).fill(256), new Uint16Array(32), null);
  for (const hash of invalidHashes as Uint8Array[]) {
    assert.throws(() => computeRoot([hash]), verificationFailed);
    assert.throws(() => computeRootFromProof(2n, [leaf], [hash]), verificationFailed);
  }
  const fraction = 0.5 as unknown as bigint;
  const misplaced = { ...leaf, index: fraction };
  assert.throws(() => computeRootFromProof(1n, [misplaced], []), verificationFailed);
  assert.throws(() => computeRootFromProof(fraction, [leaf], []), verificationFailed);
});

test("a caller's value of the wrong length or type fails verification", () => {
  const registry = createRegistry(rotationEntry);
  const proof = [hashRetiredLeaf(second)];
  registry.verifyCheckpoint(first, proof);
  // A typed array would store each of these numbers modulo 256.
  const widen = (bytes: Uint8Array) => Array.from(bytes, (byte) => byte + 256) as never;
  const cases: [SignedCheckpoint, Uint8Array[]][] = [
    [first, proof.map(widen)],
    [{ ...first, signature: first.signature.subarray(1) }, proof],
    [{ ...first, signature: widen(first.signature) }, proof],
    [{ ...first, checkpoint: { ...first.checkpoint, headersRoot: new Uint8Array(31) } }, proof],
  ];
  const calls = [
    ...cases.map((parts) => () => {
      registry.verifyCheckpoint(...parts);
    }),
    () => createRegistry(widen(rotationEntry)),
    () => new Registry(hex.encode(networkId), widen(genesis)),
    () => verifyClaimReceipt(registry, "00" as never),
  ];
  for (const call of calls) assert.throws(call, { code: "VERIFICATION_FAILED" });
});
