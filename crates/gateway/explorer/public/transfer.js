// Finds a transfer by its id, and shows where it is and what it waits for.

/** @import { Exit, OutputStatus, Payment, Responses, TransferStatus } from "./types.js" */
import { callApi, isChainClosed, ScopeError } from "./api.js";
import {
  createBadge,
  createElement,
  createEpochLink,
  createNote,
  createReference,
  createSection,
  createTable,
  createTransferLink,
  createWarning,
  createWalletLink,
  patchChildren,
} from "./dom.js";
import { formatPreciseTime } from "./format.js";
import { createLiveView, createPagedView } from "./loading.js";
import { describeReturnReason } from "./returns.js";
import { createProblemView } from "./summary.js";
import { createAmount, loadListings } from "./tokens.js";
import { createValidatedView } from "./validation.js";

const MIN_POLL_INTERVAL_MS = 1_000;
/** A transfer may wait for days, so the interval grows to this. */
const MAX_POLL_INTERVAL_MS = 10_000;
const POLL_INTERVAL_FACTOR = 1.25;
/** The gateway asks a chain about each output, so a transfer with many is polled less often. */
const POLL_INTERVAL_PER_OUTPUT_MS = 30;

/** The latest that these pages can show. */
const PROTOCOL_VERSION = 2;
const FINAL_STAGES = ["STAGE_SETTLED", "STAGE_RETURNED"];

const NOT_FOUND_ADVICE =
  "The id may be mistyped, or the transfer may still arrive, so do not pay again under another id. Check the sender's history. This page updates by itself.";

const RECEIPT_ADVICE = "If one of your chains has received it, its recipient's history shows that.";
const DENIED_SEARCH_TEXT = `This transfer may exist: it was not sent from a chain of your API key, and the others cannot be searched. Do not pay again under another id. ${RECEIPT_ADVICE}`;

export const SELF_TRANSFER_NOTE =
  "A transfer from a wallet to itself on one chain changes no balance. A payout starts with a few of them, as markers that prevent paying it twice.";

const RECORDS_NOTE =
  "This operation pays nobody. It sets records of the wallet, with which a payout prevents paying twice.";

const RULES_NOTE =
  "This operation pays nobody. The token authority changes which wallets may pay or be paid.";

const RETURNED_NOTE =
  "A returned output is never credited to its recipient. Its amount goes back to the sender, whose history shows when it has arrived.";

/** With these, the destination may have credited the transfer although its stage does not say so. */
export const UNKNOWN_OUTCOMES = new Map([
  ["WAITING_FOR_CLOSED_DESTINATION", "is closed, and may have credited it"],
  ["WAITING_FOR_EXTERNAL_DESTINATION", "does not report credits here"],
  ["WAITING_FOR_UNANSWERED_DESTINATION", "does not answer, and may have credited it"],
]);
export const RETURNED_WAIT = "WAITING_FOR_NOTHING_RETURNED";
export const UNKNOWN_OUTCOME_ADVICE =
  "Ask the recipient or the destination's operator before you pay again.";

/** In their order. A local operation has only the first two. */
const STAGES = new Map([
  ["STAGE_COMMITTED", "Committed on the source"],
  ["STAGE_EXIT_CERTIFIED", "Certified on the source"],
  ["STAGE_CLAIM_COMMITTED", "Claimed on the destination"],
  ["STAGE_SETTLED", "Settled"],
]);

const WAITS = new Map([
  ["WAITING_FOR_SUBMISSION", "its sender to submit it"],
  ["WAITING_FOR_SOURCE_CERTIFICATION", "the source's epoch to be certified"],
  ["WAITING_FOR_AUTOMATIC_DELIVERY", "a relayer to deliver it, and the destination to accept it"],
  ["WAITING_FOR_MANUAL_CLAIM", "a manual claim"],
  ["WAITING_FOR_MANUAL_CLAIM_OVER_QUOTA", "a manual claim, because its source was over its quota"],
  ["WAITING_FOR_POLICY_BLOCKED_SOURCE", "the destination to unblock its source"],
  ["WAITING_FOR_POLICY_UNACCEPTED_TOKEN", "the destination to accept its token"],
  [
    "WAITING_FOR_POLICY_BELOW_MINIMUM",
    "a manual claim, because it is below the destination's minimum",
  ],
  ["WAITING_FOR_DESTINATION_CERTIFICATION", "the destination's epoch to be certified"],
]);

/** The latest that was read. The browser's clock may be wrong. */
let checkpointTimeMs = 0;

/** @param {Payment["terms"]} terms */
function isPastDeadline(terms) {
  return Number(terms?.deadlineMs) < checkpointTimeMs;
}

/**
 * Call it before `describeWait` for `exits`.
 * @param {Exit[]} exits
 * @param {AbortSignal} signal
 */
export async function loadCheckpointTime(exits, signal) {
  if (exits.every(({ terms }) => !terms?.deadlineMs || isPastDeadline(terms))) return;
  const { checkpoint } = await callApi("GetNetworkInfo", { isRefresh: true }, signal);
  checkpointTimeMs = Math.max(checkpointTimeMs, Number(checkpoint?.timeMs ?? 0));
}

/**
 * @param {string} waitingFor
 * @param {Payment["terms"]} [terms]
 */
export function describeWait(waitingFor, terms) {
  if (waitingFor === RETURNED_WAIT) return "Returned to its sender";
  const unknownOutcome = UNKNOWN_OUTCOMES.get(waitingFor);
  if (unknownOutcome) return `Outcome unknown: its destination ${unknownOutcome}`;
  if (isPastDeadline(terms) && waitingFor !== "WAITING_FOR_DESTINATION_CERTIFICATION") {
    const action = /MANUAL_CLAIM/.test(waitingFor) ? "a manual claim" : "its delivery";
    return `Past its deadline, and not returned yet: ${action} returns it`;
  }
  return `Waits for ${WAITS.get(waitingFor) ?? waitingFor}`;
}

/**
 * Gives an output the stage of a return that only its source could report, and the transfer the stage that follows.
 * @param {TransferStatus} status
 * @returns {TransferStatus}
 */
function applyCreditedReturns(status) {
  if (!status.outputs?.some((output) => output.hasCreditedReturn)) return status;
  const outputs = status.outputs.map((output) =>
    output.hasCreditedReturn ? { stage: "STAGE_RETURNED" } : output,
  );
  /** @type {OutputStatus} */
  const slowest = [...STAGES.keys()]
    .filter((stage) => !FINAL_STAGES.includes(stage))
    .flatMap((stage) => outputs.filter((output) => output.stage === stage))[0] ?? {
    stage: "STAGE_RETURNED",
  };
  return { ...status, outputs, stage: slowest.stage, waitingFor: slowest.waitingFor ?? "" };
}

/**
 * @param {Exit} exit
 * @param {OutputStatus} output
 */
function describeOutput({ source, destination, position, terms }, output) {
  const { stage, waitingFor = "", destinationHeight, receipt } = output;
  const cell = createElement("span");
  if (stage === "STAGE_RETURNED") {
    const { returnReason = "", returnedAtMs } = output;
    const details = returnedAtMs
      ? `${formatPreciseTime(returnedAtMs)}, because ${describeReturnReason(returnReason)}.`
      : "The sender's history has the return.";
    cell.append(createBadge("warning", "Returned"), ` ${details}`);
    return cell;
  }
  cell.append(
    stage === "STAGE_SETTLED"
      ? createBadge("good", "Settled")
      : `${describeWait(waitingFor, terms)}.`,
  );
  if (destinationHeight) cell.append(" ", createEpochLink(destination, destinationHeight));
  if (receipt) cell.append(`, ${formatPreciseTime(receipt.certificate.checkpoint.timeMs)}`);
  if (stage !== "STAGE_SETTLED" && isChainClosed(destination)) {
    cell.append(
      ` Chain ${destination} is closed, so no claim can finish unless it is reopened. If it is retired, the amount can be refunded.`,
    );
  } else if (/MANUAL_CLAIM|BELOW_MINIMUM/.test(waitingFor)) {
    const command = `buttonwood claim --source ${source} --position ${position}`;
    cell.append(" Anyone can run ", createElement("code", {}, command));
  }
  if (stage === "STAGE_EXIT_CERTIFIED" && terms?.deadlineMs) {
    cell.append(` After ${formatPreciseTime(terms.deadlineMs)} it can only be returned.`);
  }
  return cell;
}

/**
 * Returns when the last output reached `stage`. Only a certificate has a time, and a commit has none.
 * @param {TransferStatus} status
 * @param {string} stage
 */
function createStageTime({ receipt, outputs = [] }, stage) {
  const credits = stage === "STAGE_SETTLED" ? outputs.map((output) => output.receipt) : [];
  const receipts = stage === "STAGE_EXIT_CERTIFIED" ? [receipt] : credits;
  const timesMs = receipts.flatMap((it) => (it ? [Number(it.certificate.checkpoint.timeMs)] : []));
  if (timesMs.length === 0) return [];
  return [createElement("time", { class: "muted" }, formatPreciseTime(Math.max(...timesMs)))];
}

/**
 * @param {TransferStatus} status
 * @param {number} source
 * @param {boolean} isLocal
 */
function renderStatus(status, source, isLocal) {
  const { stage, waitingFor = "", sourceHeight } = status;
  if (sourceHeight === undefined) {
    return [
      createSection(
        "Status",
        createElement(
          "p",
          {},
          `Chain ${source} has no transfer with this id from this sender. ${NOT_FOUND_ADVICE}`,
        ),
      ),
    ];
  }
  if (stage === "STAGE_RETURNED") {
    const hasCredit = status.outputs?.some((output) => output.stage === "STAGE_SETTLED");
    const verdict = hasCredit ? "Partly settled, and partly returned" : "Returned";
    return [
      createSection(
        "Status",
        createElement("p", { role: "status" }, createElement("strong", {}, verdict)),
        createElement("p", {}, "Source: ", createEpochLink(source, sourceHeight)),
        createNote(RETURNED_NOTE),
      ),
    ];
  }
  const reachedIndex = [...STAGES.keys()].indexOf(stage);
  const isUnknown = UNKNOWN_OUTCOMES.has(waitingFor);
  const steps = [...STAGES].slice(0, isLocal ? 2 : undefined).map(([step, name], index) => {
    const [severity, state] =
      index <= reachedIndex
        ? ["good", "Done"]
        : isUnknown
          ? ["", "Unknown"]
          : index === reachedIndex + 1
            ? ["warning", "Next"]
            : ["", "Later"];
    const time = index <= reachedIndex ? createStageTime(status, step) : [];
    const label = createElement("small", {}, state);
    return createElement("li", { class: severity }, label, name, ...time);
  });
  const slowestIndex = status.outputs?.findIndex((it) => it.waitingFor === waitingFor) ?? -1;
  const terms = status.receipt?.exits?.[slowestIndex]?.terms;
  const verdict = stage === "STAGE_SETTLED" ? "Settled" : describeWait(waitingFor, terms);
  const summary = createSection(
    "Status",
    createElement("p", { role: "status" }, createElement("strong", {}, verdict)),
    createElement("ol", { class: "steps" }, ...steps),
    createElement("p", {}, "Source: ", createEpochLink(source, sourceHeight)),
  );
  if (isUnknown) summary.append(createNote(`It may have settled. ${UNKNOWN_OUTCOME_ADVICE}`));
  if (isLocal) summary.append(createNote("This operation stays on its chain."));
  return [summary];
}

/**
 * Returns `undefined` unless the operation is one that pays nobody.
 * @param {Responses["GetPayments"]} operation
 */
function findNonPaymentNote({ setsRecords, setsWalletRules, newTokenAuthority }) {
  if (setsRecords) return RECORDS_NOTE;
  if (setsWalletRules) return RULES_NOTE;
  return (
    newTokenAuthority &&
    `This operation pays nobody. It makes ${newTokenAuthority} the token authority.`
  );
}

/**
 * @param {Responses["GetPayments"]} operation
 * @param {TransferStatus | undefined} status Absent until it has been read.
 * @param {boolean} isLocal
 * @param {string} sender
 */
function renderPayments(operation, status, isLocal, sender) {
  const [{ payments = [], mint }, note] = [operation, findNonPaymentNote(operation)];
  if (note) return [createSection("Payment", createNote(note))];
  if (payments.length === 0) return [];
  const rows = payments.map((payment, index) => {
    const cells = [createAmount(payment), createWalletLink(payment.recipient, payment.destination)];
    if (isLocal) return [...cells, mint ? "mint" : "local"];
    const [exit, output] = [status?.receipt?.exits?.[index], status?.outputs?.[index]];
    if (exit && output) return [...cells, exit.position, describeOutput(exit, output)];
    return [
      ...cells,
      "",
      status?.sourceHeight ? `${describeWait(status.waitingFor ?? "")}.` : "Not known yet.",
    ];
  });
  for (const [index, payment] of payments.entries()) rows[index]?.push(createReference(payment));
  if (isLocal) {
    const section = createSection(
      "Payment",
      createTable({ Amount: "number", To: "text", Kind: "prose", Reference: "prose" }, rows),
    );
    if (!mint && payments[0]?.recipient === sender.trim().toLowerCase())
      section.append(createNote(SELF_TRANSFER_NOTE));
    return [section];
  }
  const table = createTable(
    { Amount: "number", To: "text", Position: "number", Status: "prose", Reference: "prose" },
    rows,
  );
  return [createSection("Outputs", table)];
}

/** @param {Responses["GetPayments"]} operation */
function renderSigningKeys({ signingKeys = [], holderCount = 1 }) {
  if (signingKeys.length === 0) return [];
  const items = signingKeys.map((key) => createElement("li", {}, createElement("code", {}, key)));
  const share = holderCount > 1 ? ` ${signingKeys.length} of ${holderCount} holders` : "";
  return [createSection(`Signed by${share}`, createElement("ul", {}, ...items))];
}

/** @param {string} transferId */
function createHeading(transferId) {
  return createElement("h1", {}, "Transfer ", createElement("code", {}, transferId));
}

/**
 * @param {{ transferId: string, source: number, sender: string }} transfer
 * @param {AbortSignal} signal
 */
function createStatusView(transfer, signal) {
  let backoffMs = MIN_POLL_INTERVAL_MS;
  let awaitedChains = new Set([transfer.source]);
  const settlement = new AbortController();
  const problems = createProblemView(AbortSignal.any([signal, settlement.signal]), (chain) =>
    awaitedChains.has(chain),
  );
  const [paymentView, signerView] = [createElement("div"), createElement("div")];
  /** @type {Responses["GetPayments"]} */
  let operation = {};
  const isLocal = () =>
    findNonPaymentNote(operation) !== undefined ||
    operation.payments?.[0]?.destination === transfer.source;
  /** Needs only the source, so it shows a transfer whose status cannot be read. */
  async function loadPayments() {
    if (operation.payments ?? findNonPaymentNote(operation)) return;
    const found = await callApi("GetPayments", transfer, signal);
    await loadListings(found.payments ?? [], signal);
    operation = found;
    patchChildren(signerView, renderSigningKeys(operation));
    for (const { destination } of found.payments ?? []) awaitedChains.add(destination);
    patchChildren(paymentView, renderPayments(operation, undefined, isLocal(), transfer.sender));
  }
  const view = createLiveView(signal, async () => {
    try {
      await loadPayments();
    } catch (error) {
      if (!(error instanceof ScopeError)) throw error;
      const cause = `only an API key for chain ${transfer.source}, its source, shows this transfer`;
      return { nodes: [createWarning(`Access denied: ${cause}. ${RECEIPT_ADVICE}`)] };
    }
    const request = { ...transfer, allowPartial: true, protocolVersion: PROTOCOL_VERSION };
    const status = applyCreditedReturns(await callApi("GetTransferStatus", request, signal));
    // It may have executed between the two calls.
    if (status.sourceHeight) await loadPayments();
    const exits = status.receipt?.exits ?? [];
    if (!FINAL_STAGES.includes(status.stage)) await loadCheckpointTime(exits, signal);
    patchChildren(paymentView, renderPayments(operation, status, isLocal(), transfer.sender));
    const intervalMs = Math.max(backoffMs, exits.length * POLL_INTERVAL_PER_OUTPUT_MS);
    backoffMs = Math.min(backoffMs * POLL_INTERVAL_FACTOR, MAX_POLL_INTERVAL_MS);
    const nodes = renderStatus(status, transfer.source, isLocal());
    const openExits = exits.filter(
      (_, index) => !FINAL_STAGES.includes(status.outputs?.[index]?.stage ?? ""),
    );
    if (openExits.length > 0) awaitedChains = new Set(openExits.map((exit) => exit.destination));
    if (!FINAL_STAGES.includes(status.stage)) return { nodes, intervalMs };
    settlement.abort();
    problems.remove();
    return { nodes };
  });
  return [
    createElement("p", {}, "From ", createWalletLink(transfer.sender, transfer.source)),
    problems,
    view,
    paymentView,
    signerView,
  ];
}

/**
 * @param {{ transferId: string, source: number, sender: string }} transfer
 * @param {AbortSignal} signal
 */
export function createTransferPage(transfer, signal) {
  return [
    createHeading(transfer.transferId),
    createValidatedView({ address: transfer.sender, chain: transfer.source }, signal, () =>
      createStatusView(transfer, signal),
    ),
  ];
}

/**
 * Senders choose their ids, so an id may belong to several transfers.
 * @param {string} transferId
 * @param {AbortSignal} signal
 */
export function createTransferSearchPage(transferId, signal) {
  const onlyMatchStatus = createElement("div");
  const matches = createPagedView(signal, {
    pageSize: 2,
    waitsForItems: true,
    async fetchPage(pageToken) {
      const page = await callApi("FindTransfers", { transferId, pageToken }, signal);
      return { ...page, items: page.matches ?? [] };
    },
    render(found) {
      const transfers = found.map(({ source, sender }) => ({ transferId, source, sender }));
      const [first, second] = transfers;
      onlyMatchStatus.hidden = second !== undefined;
      if (first && !second) {
        if (!onlyMatchStatus.hasChildNodes())
          onlyMatchStatus.append(...createStatusView(first, signal));
        return [];
      }
      const rows = transfers.map((transfer) => [
        createTransferLink(transfer),
        createWalletLink(transfer.sender, transfer.source),
      ]);
      const note = createNote(
        "Senders choose their ids, and several have used this one. Check the sender.",
      );
      return [
        createSection(
          "Transfers with this id",
          note,
          createTable({ Transfer: "text", From: "text" }, rows),
        ),
      ];
    },
    emptyText: "No searched chain has a transfer with this id.",
    searchesChains: true,
    emptyAdvice: NOT_FOUND_ADVICE,
    deniedText: DENIED_SEARCH_TEXT,
  });
  return [createHeading(transferId), matches, onlyMatchStatus];
}
