// Reads a transfer's status, and verifies the receipts in it.

import { equalBytes } from "@noble/curves/utils.js";
import type { Service } from "./caller.js";
import { generateAnswerNonce } from "./confirmation.js";
import { checkProof } from "./error.js";
import { type GetTransferStatusResponse, Stage, type WaitingFor } from "./proto.js";
import { lookupResultCoder, verifyAnswer } from "./protocol/answers.js";
import { hashExit } from "./protocol/hashes.js";
import {
  type ClaimReceipt,
  type OperationReceipt,
  type ReturnReceipt,
  verifyClaimReceipt,
  verifyOperationInclusion,
  verifyReturnOfExit,
} from "./protocol/receipts.js";
import type { Registry } from "./protocol/registry.js";
import { decodeValue } from "./protocol/values.js";
import type { Verifier } from "./verifier.js";

export interface TransferQuery {
  source: number;
  sender: string;
  transferId: string;
  /** The latest that the transfer was signed with. Without it the stage is never `EXPIRED`. */
  validUntilMs?: bigint | undefined;
}

export interface OutputStatus {
  stage: Stage;
  waitingFor: WaitingFor;
  /** Present exactly at `Stage.SETTLED`. */
  receipt: ClaimReceipt | undefined;
  /** Present exactly at `Stage.RETURNED`. */
  returnReceipt?: ReturnReceipt;
}

export interface TransferStatus {
  /** That of the least advanced output, or `RETURNED` once all are final and any is returned. */
  stage: Stage;
  waitingFor: WaitingFor;
  /**
   * Present from `Stage.EXIT_CERTIFIED` on. That of a local operation holds only a content hash:
   * tie it to the operation with `verifyOperationReceipt`.
   */
  receipt: OperationReceipt | undefined;
  /** One for each of the receipt's exits. */
  outputs: OutputStatus[];
}

/** Each occupies a connection, and a gateway admits 1,000 for each client by default. */
const MAX_CONCURRENT_LOOKUPS = 32;

export interface QueriedStatus {
  query: TransferQuery;
  status: TransferStatus;
}

/** The statuses that one signed look-up covers. */
interface LookupGroup {
  source: number;
  sender: string;
  transfers: QueriedStatus[];
}

/** `query` is in normalized form. The status is not verified until `confirmStatuses` returns. */
export function readTransferStatus(
  service: Service,
  verifier: Verifier,
  query: TransferQuery,
  response: GetTransferStatusResponse,
): Promise<TransferStatus> {
  return verifier.verify(service, (registry) => verifyReceipts(registry, query, response));
}

/**
 * No receipt proves the stage `EXPIRED`, or who has signed a sweep, so those need the source's
 * signature. Makes one look-up for each source and sender, of at most 1,000 `transfers`.
 */
export async function confirmStatuses(
  service: Service,
  verifier: Verifier,
  transfers: QueriedStatus[],
  signal: AbortSignal,
): Promise<void> {
  const groups = new Map<string, LookupGroup>();
  for (const transfer of transfers) {
    if (transfer.status.stage !== Stage.EXPIRED && !isSweep(transfer)) continue;
    const { source, sender } = transfer.query;
    const key = `${source}:${sender}`;
    const group = groups.get(key) ?? { source, sender, transfers: [] };
    group.transfers.push(transfer);
    groups.set(key, group);
  }
  const queue = [...groups.values()];
  const runWorker = async () => {
    try {
      for (let group = queue.pop(); group; group = queue.pop()) {
        await confirmGroup(service, verifier, group, signal);
      }
    } catch (error) {
      queue.length = 0;
      throw error;
    }
  };
  const workerCount = Math.min(queue.length, MAX_CONCURRENT_LOOKUPS);
  await Promise.all(Array.from({ length: workerCount }, runWorker));
}

function isSweep({ query, status }: QueriedStatus): boolean {
  return status.receipt?.exits.some(({ payment }) => payment.sender !== query.sender) ?? false;
}

async function confirmGroup(
  service: Service,
  verifier: Verifier,
  { source, sender, transfers }: LookupGroup,
  signal: AbortSignal,
): Promise<void> {
  const transferIds = transfers.map(({ query }) => query.transferId);
  const request = { source, sender, transferIds, answerNonce: generateAnswerNonce() };
  const { encodedLookup, encodedSignature } = await service.proveOperations(request, { signal });
  await verifier.verify(service, (registry) => {
    const result = decodeValue(lookupResultCoder, encodedLookup);
    const answer = { kind: "lookup" as const, sender, transferIds, recordKeys: [], result };
    verifyAnswer(registry, { chain: source, ...request }, answer, encodedSignature);
    checkProof(
      result.heights.length === transferIds.length,
      `expected ${transferIds.length} heights in the look-up of chain ${source}`,
    );
    for (const [index, transfer] of transfers.entries()) {
      const { transferId, validUntilMs } = transfer.query;
      const { stage, receipt } = transfer.status;
      const isPast = validUntilMs !== undefined && validUntilMs < result.certifiedTimestampMs;
      checkProof(
        result.heights[index] === receipt?.certificate.header.height &&
          (isSweep(transfer) || isPast),
        `chain ${source} contradicts stage ${Stage[stage]} of transferId ${transferId}`,
      );
    }
  });
}

/** A stage that implies a receipt is accepted only with it. */
function verifyReceipts(
  registry: Registry,
  query: TransferQuery,
  response: GetTransferStatusResponse,
): TransferStatus {
  const { stage, waitingFor } = response;
  if (stage < Stage.EXIT_CERTIFIED) return { stage, waitingFor, receipt: undefined, outputs: [] };
  checkProof(response.receipt !== undefined, `stage ${Stage[stage]} lacks its receipt`);
  const receipt = verifyOperationInclusion(registry, response.receipt.encoded);
  const isQueried = receipt.exits.every(
    ({ payment }) =>
      (payment.sender === query.sender || payment.sweep === true) &&
      payment.transferId === query.transferId,
  );
  checkProof(
    isQueried && receipt.certificate.header.chain === query.source,
    `the receipt is not for transferId ${query.transferId} on chain ${query.source}`,
  );
  checkProof(stage <= Stage.RETURNED, `stage ${stage} is unknown`);
  const minOutputStage = stage === Stage.RETURNED ? Stage.SETTLED : stage;
  const outputs = receipt.exits.map((exit, index): OutputStatus => {
    const output = response.outputs[index];
    checkProof(
      output !== undefined && output.stage >= minOutputStage && output.stage <= Stage.RETURNED,
      `output ${index} is missing or behind stage ${Stage[stage]}`,
    );
    const status = { stage: output.stage, waitingFor: output.waitingFor, receipt: undefined };
    if (output.stage < Stage.SETTLED) return status;
    if (output.stage === Stage.RETURNED) {
      return { ...status, returnReceipt: verifyReturnOfExit(registry, output.returnReceipt, exit) };
    }
    checkProof(output.receipt !== undefined, `settled output ${index} lacks its receipt`);
    const credit = verifyClaimReceipt(registry, output.receipt.encoded);
    const reason = `the claim receipt of output ${index} is for another exit`;
    checkProof(equalBytes(hashExit(credit.exit), hashExit(exit)), reason);
    return { ...status, receipt: credit };
  });
  const hasReturn = outputs.some(({ returnReceipt }) => returnReceipt !== undefined);
  checkProof(
    stage < Stage.SETTLED || hasReturn === (stage === Stage.RETURNED),
    `the outputs contradict stage ${Stage[stage]}`,
  );
  return { stage, waitingFor, receipt, outputs };
}
