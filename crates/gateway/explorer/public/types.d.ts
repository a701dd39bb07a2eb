// The JSON that the explorer reads. It leaves out unused fields, and protobuf omits empty lists.

/** The response of `summary.json`, from `gateway/src/explorer/summary.rs`. */
export interface Summary {
  sequence: number;
  timeMs: number;
  exitsPerSecond: number;
  claimsPerSecond: number;
  /** Of the network as a whole. */
  problems: string[];
  /** By chain id. */
  chains: [
    height: number,
    lagMs: number,
    exitsPerSecond: number,
    claimsPerSecond: number,
    totalExits: number,
    totalClaims: number,
    problems: [kind: string, cause: string][],
  ][];
}

export interface ErrorBody {
  message?: string;
  details?: { debug?: { message: string; retriable: boolean } }[];
}

export interface Payment {
  source: number;
  destination: number;
  sender: string;
  recipient: string;
  token: string;
  amount: string;
  transferId: string;
  reference?: string;
  terms?: { returnable?: boolean; deadlineMs?: string; returnReason?: string; sweep?: boolean };
}

export type Exit = Payment & { position: string };

export interface Certificate {
  header: {
    height: string;
    hash: string;
    exitCount: number;
    claimCount: number;
  };
  checkpoint: { sequence: string; timeMs: string };
  overQuota: boolean;
}

export interface ChainError {
  code: string;
  message: string;
}

export interface Page {
  nextPageToken?: string;
  /** Only in a page of `FindWallet`. */
  partiallySearchedSources?: number[];
  hasDeniedChains?: boolean;
  unansweredChains?: { chain: number; error: ChainError }[];
}

export interface OutputStatus {
  stage: string;
  waitingFor?: string;
  destinationHeight?: string;
  receipt?: { certificate: Certificate };
  returnReason?: string;
  returnedAtMs?: string;
  hasCreditedReturn?: boolean;
}

export interface TransferStatus {
  stage: string;
  waitingFor?: string;
  sourceHeight?: string;
  receipt?: { certificate: Certificate; exits?: Exit[] };
  outputs?: OutputStatus[];
}

export interface TokenListing {
  token: string;
  symbol: string;
  decimals: number;
}

/** By method of the public API. */
export interface Responses {
  GetNetworkInfo: {
    chainCount: number;
    checkpoint?: { timeMs: string };
    listedTokens?: TokenListing[];
  };
  ListCertificates: {
    epochs: { certificate: Certificate; operationCount: number; witnessBytes: number }[];
    nextHeight?: string;
  };
  GetBalanceTree: Page & {
    entries?: { token: string; amount: string; issuedAmount?: string; supplyCap?: string }[];
    height: string;
    balanceRoot: string;
  };
  FindTransfers: Page & { matches?: { source: number; sender: string }[] };
  GetTransferStatus: TransferStatus;
  FindWallet: Page & { chains?: number[]; incomingChains?: number[] };
  GetPayments: {
    payments?: Pick<Payment, "destination" | "recipient" | "token" | "amount" | "reference">[];
    mint?: boolean;
    setsRecords?: boolean;
    setsWalletRules?: boolean;
    signingKeys?: string[];
    holderCount?: number;
    newTokenAuthority?: string;
  };
  GetChainRules: {
    tokenAuthority: string;
    outflowLimits?: Record<"token" | "capacity" | "refillPerSecond" | "available", string>[];
  };
  ListBalances: Page & { height: string; balances?: { token: string; amount: string }[] };
  ListHistory: Page & {
    entries?: (Payment & {
      kind: string;
      height: string;
      bookedAtMs: string;
      selfTransfer?: boolean;
    })[];
  };
  /** With `nextPageToken`, it has no other field. */
  GetStatement: Page & {
    fromMs: string;
    toMs: string;
    balances?: Record<
      "token" | "openingAmount" | "closingAmount" | "debitCount" | "creditCount",
      string
    >[];
    entriesPageToken?: string;
  };
  ListStatementEntries: Page & {
    entries?: { entry: Payment & { bookedAtMs: string }; debit?: boolean; credit?: boolean }[];
  };
  ListUnclaimedTransfers: Page & {
    transfers?: { exit: Exit; waitingFor: string; bookedAtMs: string }[];
  };
}
