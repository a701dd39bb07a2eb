// The paged listings as iterators: wallet history, unclaimed transfers and look-up by transfer id.

import { create, type MessageInitShape } from "@bufbuild/protobuf";
import { readAmount } from "./amount.js";
import type { Caller, CallOptions, Service } from "./caller.js";
import { ButtonwoodError, checkProof, createUnavailableError } from "./error.js";
import * as proto from "./proto.js";
import type { OptionalReference } from "./protocol/payment-flags.js";

export type HistoryQuery = MessageInitShape<typeof proto.ListHistoryRequestSchema>;
export type BalanceQuery = MessageInitShape<typeof proto.ListBalancesRequestSchema>;
export type UnclaimedQuery = MessageInitShape<typeof proto.ListUnclaimedTransfersRequestSchema>;
export type TransferIdQuery = MessageInitShape<typeof proto.FindTransfersRequestSchema>;

export type HistoryEntry = Omit<proto.HistoryEntry, "$typeName" | "amount"> & { amount: bigint };

export interface TokenBalance {
  token: string;
  amount: bigint;
  /** The certified height at which it held. */
  height: bigint;
}

export interface UnclaimedTransfer extends OptionalReference {
  source: number;
  position: bigint;
  destination: number;
  sender: string;
  recipient: string;
  token: string;
  amount: bigint;
  transferId: string;
  /** Present if the exit is returnable or a return. */
  terms?: proto.PaymentTerms;
  waitingFor: proto.WaitingFor;
}

export interface TransferMatch {
  source: number;
  sender: string;
}

export interface SearchOptions extends CallOptions {
  /** Sees each closed chain that does not answer. Without it, such a chain ends the search with `NOT_FOUND`. */
  onClosedChain?: (chain: number) => void;
}

interface Page<Item> {
  items: Item[];
  nextPageToken: string;
  unansweredChains?: proto.UnansweredChain[];
}

type FetchPage<Item> = (
  service: Service,
  pageToken: string,
  signal: AbortSignal,
) => Promise<Page<Item>>;

/** A page that lacks a chain's results is retried, so that the listing has no silent gap. */
export async function* iteratePages<Item>(
  caller: Caller,
  fetchPage: FetchPage<Item>,
  pageToken = "",
  options?: SearchOptions,
): AsyncGenerator<Item, void> {
  const isClosed = ({ error }: proto.UnansweredChain) => error?.code === "NOT_FOUND";
  const closedChains = new Set<number>();
  do {
    const page = await caller.call(async (service, signal) => {
      const fetched = await fetchPage(service, pageToken, signal);
      const unanswered = fetched.unansweredChains?.find((entry) => !isClosed(entry));
      if (!unanswered) return fetched;
      const cause = unanswered.error?.message ?? "no cause given";
      throw createUnavailableError(`chain ${String(unanswered.chain)} did not answer: ${cause}`);
    }, options);
    for (const { chain = 0 } of page.unansweredChains ?? []) closedChains.add(chain);
    yield* page.items;
    pageToken = page.nextPageToken;
  } while (pageToken !== "");
  if (closedChains.size > 0 && !options?.onClosedChain) {
    const reason = `the listing lacks the items of closed chains: ${[...closedChains].join(", ")}`;
    throw new ButtonwoodError("NOT_FOUND", reason);
  }
  for (const chain of closedChains) options?.onClosedChain?.(chain);
}

export function createBalanceFetcher(query: BalanceQuery): FetchPage<TokenBalance> {
  const request = { ...create(proto.ListBalancesRequestSchema, query) };
  return async (service, pageToken, signal) => {
    const response = await service.listBalances({ ...request, pageToken }, { signal });
    const { balances, height, nextPageToken } = response;
    checkProof(height !== undefined, "expected the height of the balances");
    const items = balances.map(({ token, amount }) => ({
      token,
      amount: readAmount(amount),
      height,
    }));
    return { items, nextPageToken };
  };
}

export function createHistoryFetcher(query: HistoryQuery): FetchPage<HistoryEntry> {
  const request = { ...create(proto.ListHistoryRequestSchema, query) };
  request.kinds = [...request.kinds];
  return async (service, pageToken, signal) => {
    const response = await service.listHistory({ ...request, pageToken }, { signal });
    // A gateway of release 0.3.0 ignores the request's reference.
    const entries = response.entries.filter(
      ({ reference }) => request.reference === "" || reference === request.reference,
    );
    const items = entries.map((entry) => ({
      ...entry,
      amount: readAmount(entry.amount),
      // A gateway of release 0.2.0 has no checked token.
      pageToken: entry.checkedPageToken || entry.pageToken,
    }));
    return { ...response, items };
  };
}

export function createUnclaimedFetcher(query: UnclaimedQuery): FetchPage<UnclaimedTransfer> {
  const request = { ...create(proto.ListUnclaimedTransfersRequestSchema, query) };
  return async (service, pageToken, signal) => {
    const response = await service.listUnclaimedTransfers({ ...request, pageToken }, { signal });
    const items = response.transfers.map(({ exit, waitingFor }) => {
      checkProof(exit !== undefined, "an unclaimed transfer lacks its exit");
      const { source, position, destination, sender, recipient, token, transferId } = exit;
      checkProof(
        source !== undefined && position !== undefined && destination !== undefined,
        "an exit lacks its source, position or destination",
      );
      const payment = { sender, recipient, token, amount: readAmount(exit.amount), transferId };
      const reference = exit.reference ? { reference: exit.reference } : {};
      const terms = exit.terms && { terms: exit.terms };
      return { source, position, destination, ...payment, ...reference, ...terms, waitingFor };
    });
    return { ...response, items };
  };
}

export function createMatchFetcher(query: TransferIdQuery): FetchPage<TransferMatch> {
  const request = { ...create(proto.FindTransfersRequestSchema, query) };
  return async (service, pageToken, signal) => {
    const response = await service.findTransfers({ ...request, pageToken }, { signal });
    const items = response.matches.map(({ source, sender }) => {
      checkProof(source !== undefined, "a match lacks its source");
      return { source, sender };
    });
    return { ...response, items };
  };
}
