// Statements of a wallet or a chain, with the check that their entries add up.

import { readAmount } from "./amount.js";
import type { Caller, CallOptions, Service } from "./caller.js";
import { ButtonwoodError, checkProof } from "./error.js";
import { type HistoryEntry, iteratePages } from "./listings.js";
import type * as proto from "./proto.js";

const PAGE_SIZE = 10_000;

export interface StatementQuery {
  chain: number;
  /** Default: the sum of the chain's wallets. */
  wallet?: string | undefined;
  /** Default: every token. */
  token?: string | undefined;
  /** The period's first booking time, in milliseconds since 1970. Default: the genesis. */
  fromMs?: bigint | undefined;
  /** The first booking time after the period. Default: now. */
  toMs?: bigint | undefined;
}

export interface StatementBalance {
  token: string;
  opening: bigint;
  closing: bigint;
  debitCount: bigint;
  creditCount: bigint;
}

/** One side of an entry. In a chain's statement, a local transfer has two lines. */
export interface StatementLine {
  entry: HistoryEntry;
  /** A debit is of the sender, and a credit of the recipient. */
  side: "debit" | "credit";
  /** Of the entry's token in the statement's wallet or chain, after this line. */
  balance: bigint;
}

export interface Statement {
  fromMs: bigint;
  toMs: bigint;
  /** The period has the epochs above `openingHeight`, up to `closingHeight`. 0 is the genesis. */
  openingHeight: bigint;
  closingHeight: bigint;
  balances: StatementBalance[];
  /** Yields the lines, oldest first. It ends without an error only if they add up to `balances`. */
  listLines(options?: CallOptions): AsyncGenerator<StatementLine, void>;
}

type Summary = Omit<Statement, "listLines">;

function readBalance(balance: proto.StatementBalance): StatementBalance {
  const { token, debitCount, creditCount } = balance;
  checkProof(debitCount !== undefined && creditCount !== undefined, "a balance lacks its counts");
  const [opening, closing] = [readAmount(balance.openingAmount), readAmount(balance.closingAmount)];
  return { token, opening, closing, debitCount, creditCount };
}

function readSummary(query: StatementQuery, response: proto.GetStatementResponse): Summary {
  const { fromMs, toMs, openingHeight, closingHeight } = response;
  checkProof(
    fromMs === (query.fromMs ?? 0n) && toMs !== undefined && toMs === (query.toMs ?? toMs),
    "the statement is of another period",
  );
  checkProof(
    openingHeight !== undefined && closingHeight !== undefined,
    "the statement lacks its heights",
  );
  const balances = response.balances.map(readBalance);
  return { fromMs, toMs, openingHeight, closingHeight, balances };
}

function checkSum(isBalanced: boolean): asserts isBalanced {
  if (isBalanced) return;
  const reason = "the statement's entries do not lead from its opening to its closing balances";
  throw new ButtonwoodError("INVALID_RESPONSE", reason, { retriable: true });
}

async function* iterateLines(
  caller: Caller,
  { chain, summary, pageToken }: { chain: number; summary: Summary; pageToken: string },
  options?: CallOptions,
): AsyncGenerator<StatementLine, void> {
  async function fetchPage(service: Service, pageToken: string, signal: AbortSignal) {
    const request = { chain, pageToken, pageSize: PAGE_SIZE };
    const { entries, nextPageToken } = await service.listStatementEntries(request, { signal });
    checkProof(nextPageToken !== pageToken, "the page repeats its token");
    const items = entries.map(({ entry, debit, credit }) => {
      checkProof(entry !== undefined, "a statement's entry is missing");
      return { entry: { ...entry, amount: readAmount(entry.amount) }, debit, credit };
    });
    return { items, nextPageToken };
  }
  // Each count falls to 0, and each opening balance moves to the closing one.
  const remainders = new Map(summary.balances.map((balance) => [balance.token, { ...balance }]));
  const items = pageToken === "" ? [] : iteratePages(caller, fetchPage, pageToken, options);
  for await (const { entry, ...sides } of items) {
    const [remainder, { bookedAtMs = -1n }] = [remainders.get(entry.token), entry];
    checkSum(remainder !== undefined && summary.fromMs <= bookedAtMs && bookedAtMs < summary.toMs);
    for (const side of ["debit", "credit"] as const) {
      if (!sides[side]) continue;
      remainder.opening += side === "debit" ? -entry.amount : entry.amount;
      checkSum(remainder.opening >= 0n && --remainder[`${side}Count`] >= 0n);
      yield { entry, side, balance: remainder.opening };
    }
  }
  for (const { opening, closing, debitCount, creditCount } of remainders.values()) {
    checkSum(opening === closing && debitCount === 0n && creditCount === 0n);
  }
}

export async function fetchStatement(
  caller: Caller,
  { chain, wallet, token, fromMs, toMs }: StatementQuery,
  options?: CallOptions,
): Promise<Statement> {
  const query = { chain, wallet, token, fromMs, toMs };
  async function fetchPage(service: Service, pageToken: string, signal: AbortSignal) {
    const response = await service.getStatement({ ...query, pageToken }, { signal });
    const { nextPageToken, entriesPageToken } = response;
    if (nextPageToken !== "") return { items: [], nextPageToken };
    const source = { chain, summary: readSummary(query, response), pageToken: entriesPageToken };
    return { items: [source], nextPageToken };
  }
  const { value: source } = await iteratePages(caller, fetchPage, "", options).next();
  checkProof(source !== undefined, "the last page lacks the statement");
  return { ...source.summary, listLines: (options) => iterateLines(caller, source, options) };
}
