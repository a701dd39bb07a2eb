// Roots and multiproofs of the RFC 6962 Merkle log.

import { equalBytes } from "@noble/curves/utils.js";
import { sha256 } from "@noble/hashes/sha2.js";
import { checkProof } from "../error.js";
import { Domain, hashParts } from "./hashes.js";
import { checkBytes, HASH_BYTES } from "./values.js";

export interface IndexedLeaf {
  index: bigint;
  hash: Uint8Array;
}

/** By depth, the last node of a single leaf's proof. Adjacent leaves share most of their paths. */
const lastPathNodes: { left: Uint8Array; right: Uint8Array; hash: Uint8Array }[] = [];

function hashNode(left: Uint8Array, right: Uint8Array): Uint8Array {
  return hashParts(Domain.logNode, left, right);
}

function hashPathNode(depth: number, left: Uint8Array, right: Uint8Array): Uint8Array {
  let node = lastPathNodes[depth];
  if (!node || !equalBytes(node.left, left) || !equalBytes(node.right, right)) {
    // Copies, because the caller owns the proof's bytes.
    const hash = hashNode(left, right);
    node = lastPathNodes[depth] = {
      left: new Uint8Array(left),
      right: new Uint8Array(right),
      hash,
    };
  }
  return node.hash;
}

/** Returns the root of the log that holds exactly `hashes`. */
export function computeRoot(hashes: Uint8Array[]): Uint8Array {
  if (hashes.length === 0) return sha256(new Uint8Array());
  const leaves = hashes.map((hash, index) => ({ index: BigInt(index), hash }));
  return computeRootFromProof(BigInt(hashes.length), leaves, []);
}

/** Returns the root that `proof` implies. `size` must come from signed data. */
export function computeRootFromProof(
  size: bigint,
  leaves: IndexedLeaf[],
  proof: Uint8Array[],
): Uint8Array {
  const isAscending = leaves.every(
    ({ index }, offset) =>
      typeof index === "bigint" && index > (leaves[offset - 1]?.index ?? -1n) && index < size,
  );
  checkProof(
    typeof size === "bigint" && leaves.length > 0 && isAscending,
    `a Merkle proof needs one or more strictly ascending leaf indexes below ${size}`,
  );
  let leafOffset = 0;
  let proofOffset = 0;
  function foldSubtree(start: bigint, end: bigint, depth: number): Uint8Array {
    const leaf = leaves[leafOffset];
    if (!leaf || leaf.index >= end) {
      const hash = proof[proofOffset++];
      checkProof(hash !== undefined, "a Merkle proof has too few hashes");
      return checkBytes("a proof hash", hash, HASH_BYTES);
    }
    if (end - start === 1n) {
      leafOffset++;
      return checkBytes("a leaf hash", leaf.hash, HASH_BYTES);
    }
    let leftSize = 1n;
    while (2n * leftSize < end - start) leftSize *= 2n;
    const left = foldSubtree(start, start + leftSize, depth + 1);
    const right = foldSubtree(start + leftSize, end, depth + 1);
    return leaves.length === 1 ? hashPathNode(depth, left, right) : hashNode(left, right);
  }
  const root = foldSubtree(0n, size, 0);
  checkProof(proofOffset === proof.length, "a Merkle proof has unused hashes");
  return new Uint8Array(root);
}
