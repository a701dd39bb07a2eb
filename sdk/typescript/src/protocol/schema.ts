// The canonical encodings of docs/protocol.md, and the types that they decode to.

import { bool, bytes, optional, string, U8, U16LE, U32LE, U64LE, U128LE, wrap } from "micro-packed";
import {
  appendOutputFields,
  appendPaymentFields,
  type OptionalReference,
  referenceCoder,
  returnReasonCoder,
} from "./payment-flags.js";
import {
  addressCoder,
  amountCoder,
  createEnumCoder,
  createIdCoder,
  createListCoder,
  createStructCoder as struct,
  createTaggedCoder,
  type Decoded,
  hashCoder,
  mapCoder,
  proofCoder,
  publicKeyCoder,
  signatureCoder,
  tokenCoder,
  transferIdCoder,
} from "./values.js";
import { createSignedCoder, walletKeyCoder } from "./wallet-keys.js";

// Exits, headers and checkpoints

export const paymentCoder = appendPaymentFields(
  struct({
    sender: addressCoder,
    recipient: addressCoder,
    token: tokenCoder,
    amount: amountCoder,
    transferId: transferIdCoder,
  }),
);
export type Payment = Decoded<typeof paymentCoder>;

export const exitCoder = struct({
  source: U32LE,
  position: U64LE,
  rangeStart: U64LE,
  destination: U32LE,
  payment: paymentCoder,
});
export type Exit = Decoded<typeof exitCoder>;

const exitFields = {
  chain: U32LE,
  height: U64LE,
  firstPosition: U64LE,
  exitCount: U32LE,
  epochExitRoot: hashCoder,
};
const stateFields = {
  previousHash: hashCoder,
  timestampMs: U64LE,
  registryVersion: U32LE,
  storedHeight: U64LE,
  balanceRoot: hashCoder,
  nullifierRoot: hashCoder,
  exitCursorRoot: hashCoder,
  exitRoot: hashCoder,
  claimCount: U32LE,
  claimRoot: hashCoder,
  ledgerHash: hashCoder,
};
export const headerStateCoder = struct(stateFields);
export const exitSummaryCoder = struct({ ...exitFields, stateHash: hashCoder });
export const headerCoder = struct({ ...exitFields, ...stateFields });
export type EpochHeader = Decoded<typeof headerCoder>;

export const checkpointCoder = struct({
  sequence: U64LE,
  timeMs: U64LE,
  previousHash: hashCoder,
  registryVersion: U32LE,
  headerCount: U32LE,
  headersRoot: hashCoder,
  chainCount: U32LE,
  networkRoot: hashCoder,
});
export const signedCheckpointCoder = struct({
  checkpoint: checkpointCoder,
  signature: signatureCoder,
});
export type SignedCheckpoint = Decoded<typeof signedCheckpointCoder>;

export const certificateCoder = struct({
  header: headerCoder,
  inclusion: struct({
    checkpoint: signedCheckpointCoder,
    leafIndex: U32LE,
    isOverQuota: bool,
    proof: proofCoder,
    retirementProof: proofCoder,
  }),
});
export type Certificate = Decoded<typeof certificateCoder>;

// Genesis and registry

const quotaCoder = struct({ exitsPerSecond: U32LE, burstSeconds: U32LE });

const tokenListingCoder = struct({ token: tokenCoder, symbol: string(U32LE), decimals: U8 });
export type TokenListing = Decoded<typeof tokenListingCoder>;

export const genesisCoder = struct({
  timeMs: U64LE,
  operatorKey: publicKeyCoder,
  aggregatorKey: publicKeyCoder,
  /** Absent for version 1. No attestation threshold is 0. */
  protocolVersion: createTaggedCoder(0, U8),
  attestationThreshold: U8,
  checkerKeys: createListCoder(publicKeyCoder),
  chains: createListCoder(
    struct({ key: publicKeyCoder, quota: quotaCoder, firstHeader: headerCoder }),
  ),
  listedTokens: createListCoder(tokenListingCoder),
});

const outflowLimitCoder = struct({ capacity: amountCoder, refillPerSecond: amountCoder });

const updateFields = {
  version: U32LE,
  change: createEnumCoder({
    admitChain: struct({
      key: publicKeyCoder,
      quota: quotaCoder,
      ledgerHash: hashCoder,
      hasReplicas: bool,
    }),
    setChainActive: struct({ chain: U32LE, isActive: bool }),
    setChainQuota: struct({ chain: U32LE, quota: quotaCoder }),
    rotateChainKey: struct({ chain: U32LE, key: publicKeyCoder }),
    listToken: struct({ listing: tokenListingCoder }),
    addChecker: struct({ key: publicKeyCoder }),
    removeChecker: struct({ checker: U16LE }),
    setAttestationThreshold: struct({ threshold: U8 }),
    rotateAggregatorKey: struct({ key: publicKeyCoder }),
    rotateOperatorKey: struct({ key: publicKeyCoder }),
    rotateCheckerKey: struct({ checker: U16LE, key: publicKeyCoder }),
    revertCheckpoints: struct({ key: publicKeyCoder, keyVersion: U32LE }),
    upgradeChains: struct({ chains: createListCoder(U32LE) }),
    setOutflowLimit: struct({
      chain: U32LE,
      token: tokenCoder,
      limit: optional(bool, outflowLimitCoder),
    }),
    replaceTokenAuthority: struct({
      chain: U32LE,
      authority: addressCoder,
      chainSignature: signatureCoder,
    }),
    setChainDraining: struct({ chain: U32LE, successor: optional(bool, U32LE), isDraining: bool }),
    retireChain: struct({ chain: U32LE }),
  }),
};
const retirementFields = { checkpointCount: U64LE, checkpointsRoot: hashCoder };
export const registryUpdateCoder = struct(updateFields);
export const retirementStatementCoder = struct({ version: U32LE, ...retirementFields });
export const registryEntryCoder = struct({
  ...updateFields,
  signature: signatureCoder,
  retirement: optional(bool, struct({ ...retirementFields, signature: signatureCoder })),
});
export type RegistryEntry = Decoded<typeof registryEntryCoder>;

// Wallet ledger

const outputCoder = appendOutputFields(
  struct({
    destination: U32LE,
    recipient: addressCoder,
    token: tokenCoder,
    amount: amountCoder,
  }),
);
export type Output = Decoded<typeof outputCoder>;

const tokenOperationCoder = createEnumCoder({
  create: struct({ index: U32LE, amount: amountCoder, cap: amountCoder }),
  mint: struct({ index: U32LE, amount: amountCoder }),
});

const recordKeyCoder = createIdCoder("key");
const runIdCoder = createIdCoder("runId");
const walletRecordCoder = struct({ runId: runIdCoder, value: bytes(U32LE) });
export type WalletRecord = Decoded<typeof walletRecordCoder>;

export const recordGuardCoder = struct({ key: recordKeyCoder, runId: runIdCoder });
export type RecordGuard = Decoded<typeof recordGuardCoder>;

export const WALLET_STATES = ["unopened", "open", "blocked"] as const;
export type WalletState = (typeof WALLET_STATES)[number];

function checkWalletState(state: WalletState | undefined): WalletState {
  if (state && WALLET_STATES.includes(state)) return state;
  throw new Error(`state is not one of ${WALLET_STATES.join(", ")}`);
}

const walletStateCoder = mapCoder(
  U8,
  (index) => checkWalletState(WALLET_STATES[index]),
  (state) => WALLET_STATES.indexOf(checkWalletState(state)),
);

const transferFields = { recipient: addressCoder, token: tokenCoder, amount: amountCoder };
const actionVariantCoder = createEnumCoder({
  withdraw: struct({ outputs: createListCoder(outputCoder) }),
  transfer: struct(transferFields),
  issue: struct({ recipient: addressCoder, operation: tokenOperationCoder }),
  transferWithReference: struct({ ...transferFields, reference: referenceCoder }),
  setRecords: struct({
    heldToken: tokenCoder,
    changes: createListCoder(
      struct({
        key: recordKeyCoder,
        expected: optional(bool, walletRecordCoder),
        record: walletRecordCoder,
      }),
    ),
  }),
  setTokenAuthority: struct({ authority: addressCoder }),
  setWallet: struct({ wallet: addressCoder, state: walletStateCoder }),
  requireOpenWallets: struct({ isRequired: bool }),
});
type ActionVariant = Decoded<typeof actionVariantCoder>;
export type Action =
  | Exclude<ActionVariant, { kind: "transfer" | "transferWithReference" }>
  | (Extract<ActionVariant, { kind: "transfer" }> & OptionalReference);

/** Both variants of a local transfer have the kind `transfer`. */
const actionCoder = mapCoder<ActionVariant, Action>(
  actionVariantCoder,
  (action) => (action.kind === "transferWithReference" ? { ...action, kind: "transfer" } : action),
  (action) =>
    action.kind === "transfer" && action.reference !== undefined
      ? { ...action, kind: "transferWithReference", reference: action.reference }
      : action,
);

export const operationContentCoder = struct({
  signer: walletKeyCoder,
  chain: U32LE,
  transferId: transferIdCoder,
  action: actionCoder,
});

const GUARD_TAG = 0xff;
const operationFieldsCoder = struct({
  chain: U32LE,
  transferId: transferIdCoder,
  validUntilMs: U64LE,
  guard: createTaggedCoder(GUARD_TAG, recordGuardCoder),
  action: actionCoder,
});
type OperationFields = Decoded<typeof operationFieldsCoder>;
export type Operation = Omit<OperationFields, "guard"> & { guard?: RecordGuard | undefined };

export const operationCoder = mapCoder<OperationFields, Operation>(
  operationFieldsCoder,
  ({ guard, ...fields }) => (guard ? { ...fields, guard } : fields),
  (operation) => ({ guard: undefined, ...operation }),
);

export const signedOperationCoder = createSignedCoder(struct({ operation: operationCoder }));
export type SignedOperation = Decoded<typeof signedOperationCoder>;

export const chainGenesisCoder = struct({
  chain: U32LE,
  tokenAuthority: addressCoder,
  firstPosition: U64LE,
  tokens: createListCoder(struct({ index: U32LE, issued: amountCoder, cap: amountCoder })),
  allocations: createListCoder(
    struct({ wallet: addressCoder, token: tokenCoder, amount: amountCoder }),
  ),
});
export type ChainGenesis = Decoded<typeof chainGenesisCoder>;

// Receipts and epochs

/** Every receipt starts with its certificate. */
export const receiptCoder = struct({ certificate: certificateCoder, body: bytes(null) });

export const operationReceiptBodyCoder = struct({
  inclusion: createEnumCoder({
    exits: struct({ exits: createListCoder(exitCoder), proof: proofCoder }),
    ledger: struct({
      contentHash: hashCoder,
      index: U32LE,
      count: U32LE,
      authorizationsHash: hashCoder,
      proof: proofCoder,
    }),
  }),
});

export const claimReceiptBodyCoder = struct({
  exit: exitCoder,
  claimIndex: U32LE,
  proof: proofCoder,
});

export const returnReceiptBodyCoder = struct({
  exit: exitCoder,
  reason: returnReasonCoder,
  claimIndex: U32LE,
  proof: proofCoder,
});

const claimReturnFields = { claimIndex: U32LE, reason: returnReasonCoder };
const returnedClaimsCoder = createListCoder(struct({ ...claimReturnFields, exit: exitCoder }));
export type ReturnedClaim = Decoded<typeof returnedClaimsCoder>[number];

/** The bit of an encoded `witnessBytes` that announces a nonempty list of returned claims after it. */
const RETURNED_CLAIMS_BIT = 2 ** 31;

export const epochTransfersCoder = struct({
  certificate: certificateCoder,
  transfers: createListCoder(exitCoder),
  trailer: wrap<{ witnessBytes: number; returnedClaims: ReturnedClaim[] }>({
    encodeStream(writer, { witnessBytes, returnedClaims }) {
      const hasReturns = returnedClaims.length > 0;
      U32LE.encodeStream(writer, witnessBytes + (hasReturns ? RETURNED_CLAIMS_BIT : 0));
      if (hasReturns) returnedClaimsCoder.encodeStream(writer, returnedClaims);
    },
    decodeStream(reader) {
      const size = U32LE.decodeStream(reader);
      if (size < RETURNED_CLAIMS_BIT) return { witnessBytes: size, returnedClaims: [] };
      const returnedClaims = returnedClaimsCoder.decodeStream(reader);
      if (returnedClaims.length === 0) throw new Error("the list of returned claims is empty");
      return { witnessBytes: size - RETURNED_CLAIMS_BIT, returnedClaims };
    },
  }),
});

const prunedMapCoder = createListCoder(
  createEnumCoder({
    hash: struct({ hash: hashCoder }),
    leaf: struct({ key: U128LE, value: U128LE }),
    branch: struct({ split: U128LE }),
  }),
);

const sourceClaimsCoder = struct({
  leafIndex: U32LE,
  isOverQuota: bool,
  source: exitSummaryCoder,
  exits: createListCoder(struct({ position: U64LE, rangeStart: U64LE, payment: paymentCoder })),
  exitProof: proofCoder,
});

const checkpointClaimsCoder = struct({
  checkpoint: signedCheckpointCoder,
  sources: createListCoder(sourceClaimsCoder),
  headerProof: proofCoder,
});

const refundCoder = struct({
  checkpoint: signedCheckpointCoder,
  header: headerCoder,
  networkProof: proofCoder,
  nullifiers: prunedMapCoder,
  exits: checkpointClaimsCoder,
});

const newAuthority = addressCoder;
const returns = createListCoder(struct(claimReturnFields));
const refunds = createListCoder(refundCoder);

const epochExtensionCoder = struct({
  outflowLimits: createListCoder(struct({ token: tokenCoder, limit: outflowLimitCoder })),
  // Bit 0 of the tag announces `newAuthority`, and bit 1 `refunds`.
  changes: createEnumCoder({
    plain: struct({ returns }),
    withAuthority: struct({ newAuthority, returns }),
    withRefunds: struct({ returns, refunds }),
    withBoth: struct({ newAuthority, returns, refunds }),
  }),
});

const witnessFields = {
  previous: struct({
    header: headerCoder,
    frontier: proofCoder,
    balances: prunedMapCoder,
    nullifiers: prunedMapCoder,
    exitCursors: prunedMapCoder,
  }),
  input: struct({
    timestampMs: U64LE,
    registryVersion: U32LE,
    storedHeight: U64LE,
    ledgerHash: hashCoder,
    claims: createListCoder(checkpointClaimsCoder),
    tokenOperations: createListCoder(tokenOperationCoder),
    withdrawals: createListCoder(struct({ destination: U32LE, payment: paymentCoder })),
  }),
};
const retirementProofs = createListCoder(proofCoder);

/** Decoded only to reach the operations that follow it. Its first byte is its version. */
const witnessCoder = createEnumCoder({
  version0: struct({}),
  version1: struct({ ...witnessFields, retirementProofs }),
  version2: struct({ ...witnessFields, extension: epochExtensionCoder, retirementProofs }),
});

export const certifiedEpochCoder = struct({
  certificate: certificateCoder,
  witness: witnessCoder,
  operations: createListCoder(signedOperationCoder),
});
