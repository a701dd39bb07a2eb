// The package's public interface.

export { formatAmount, MAX_AMOUNT, parseAmount } from "./amount.js";
export type { Attempt, CallOptions, Service } from "./caller.js";
export {
  type Balances,
  type ChainRules,
  Client,
  type ClientOptions,
  type ExitId,
  type SignOptions,
  type WalletStates,
} from "./client.js";
export { ButtonwoodError } from "./error.js";
export {
  attachSignatures,
  buildSigningPayload,
  type ExternalSignature,
  ExternalWallet,
  type HolderSigner,
  type SigningPayload,
} from "./external-wallet.js";
export type {
  BalanceQuery,
  HistoryEntry,
  HistoryQuery,
  SearchOptions,
  TokenBalance,
  TransferIdQuery,
  TransferMatch,
  UnclaimedQuery,
  UnclaimedTransfer,
} from "./listings.js";
export { EntryKind, Order, ReturnReason, Stage, WaitingFor, WalletRole } from "./proto.js";
export {
  type ClaimReceipt,
  type EpochTransfers,
  type OperationReceipt,
  type ReturnReceipt,
  type TransferKind,
  verifyClaimReceipt,
  verifyOperationReceipt,
  verifyReturnReceipt,
} from "./protocol/receipts.js";
export { Registry } from "./protocol/registry.js";
export type {
  Action,
  Certificate,
  ChainGenesis,
  EpochHeader,
  Exit,
  Operation,
  Output,
  Payment,
  RecordGuard,
  ReturnedClaim,
  SignedOperation,
  TokenListing,
  WalletRecord,
  WalletState,
} from "./protocol/schema.js";
export type { TypedData } from "./protocol/typed-data.js";
export { type ClaimMode, normalizeAddress } from "./protocol/values.js";
export { type HolderKey, parseWalletKey, type WalletKey } from "./protocol/wallet-keys.js";
export type { Statement, StatementBalance, StatementLine, StatementQuery } from "./statement.js";
export type { OutputStatus, TransferQuery, TransferStatus } from "./status.js";
export type { Deposit, EpochDeposits, SubscribeOptions } from "./streams.js";
export {
  decodeSignedOperation,
  encodeSignedOperation,
  generateSecretKey,
  generateTransferId,
  getAddress,
  type Signer,
  signOperation,
  Wallet,
} from "./wallet.js";
