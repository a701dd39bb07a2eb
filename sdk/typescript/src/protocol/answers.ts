// Verifies a chain's signature on an answer that no header commits to.

import { concatBytes } from "@noble/hashes/utils.js";
import { bool, bytes, optional, string, U32LE, U64LE } from "micro-packed";
import { checkProof } from "../error.js";
import { buildStatement, Domain, isSignatureValid } from "./hashes.js";
import type { Registry } from "./registry.js";
import {
  addressCoder,
  amountCoder,
  createEnumCoder,
  createListCoder,
  createStructCoder as struct,
  type Decoded,
  decodeValue,
  encodeUntrusted,
  hashCoder,
  parseHex,
  signatureCoder,
  tokenCoder,
  transferIdCoder,
} from "./values.js";

/** The SDK asks for no records. */
const emptyListCoder = createListCoder(bool);
export const lookupResultCoder = struct({
  certifiedTimestampMs: U64LE,
  records: emptyListCoder,
  heights: createListCoder(optional(bool, U64LE)),
});

const answerCoder = createEnumCoder({
  refusal: struct({ operation: bytes(U32LE), code: string(U32LE), message: string(U32LE) }),
  balances: struct({
    wallets: createListCoder(addressCoder),
    token: optional(bool, tokenCoder),
    height: U64LE,
    balances: createListCoder(createListCoder(struct({ token: tokenCoder, amount: amountCoder }))),
  }),
  extendedRefusal: struct({
    operation: bytes(U32LE),
    refuseUntilMs: U64LE,
    code: string(U32LE),
    message: string(U32LE),
  }),
  lookup: struct({
    sender: addressCoder,
    transferIds: createListCoder(transferIdCoder),
    recordKeys: emptyListCoder,
    result: lookupResultCoder,
  }),
});
export type Answer = Decoded<typeof answerCoder>;

const answerSignatureCoder = struct({ headerHash: hashCoder, signature: signatureCoder });

/** Throws `VERIFICATION_FAILED` unless the current key of `chain` has signed `answer` for the nonce. */
export function verifyAnswer(
  registry: Registry,
  { chain, answerNonce }: { chain: number; answerNonce: string },
  answer: Answer,
  encodedSignature: Uint8Array,
): void {
  const { headerHash, signature } = decodeValue(answerSignatureCoder, encodedSignature);
  const nonce = parseHex("answerNonce", answerNonce, 16);
  const encodedAnswer = encodeUntrusted(answerCoder, answer);
  const encoded = concatBytes(U32LE.encode(chain), nonce, headerHash, encodedAnswer);
  const networkId = parseHex("networkId", registry.networkId, 32);
  const key = registry.getChainKey(chain);
  checkProof(
    key !== undefined &&
      isSignatureValid(key, buildStatement(Domain.answer, networkId, encoded), signature),
    `the current key of chain ${chain} has not signed the answer`,
  );
}
