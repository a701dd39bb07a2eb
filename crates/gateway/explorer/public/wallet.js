// A wallet's page: its chains and, on one of them, its balances, unclaimed transfers and history.

/** @import { Responses } from "./types.js" */
import { callApi } from "./api.js";
import {
  buildRoute,
  createElement,
  createNote,
  createNumberForm,
  createReference,
  createSection,
  createTable,
  createWalletLink,
} from "./dom.js";
import { formatCount, formatTime } from "./format.js";
import { createPagedView } from "./loading.js";
import { createPaymentLink, createSenderLink, isRefund, isReturn } from "./returns.js";
import { createStatementForm } from "./statement.js";
import { createProblemView } from "./summary.js";
import { createAmount, describeToken, loadListings } from "./tokens.js";
import {
  describeWait,
  loadCheckpointTime,
  RETURNED_WAIT,
  SELF_TRANSFER_NOTE,
  UNKNOWN_OUTCOME_ADVICE,
  UNKNOWN_OUTCOMES,
} from "./transfer.js";
import { createValidatedView } from "./validation.js";

const PAGE_SIZE = 25;

/** The kinds of transfers that the unclaimed listing has besides the unclaimed ones. */
const OTHER_OUTCOMES = {
  unknown: {
    title: "Transfers of unknown outcome",
    note: `These may have settled. ${UNKNOWN_OUTCOME_ADVICE}`,
  },
  returned: { title: "Returned transfers", note: "These are never credited to their recipient." },
};
const HISTORY_NOTE =
  "The history has only certified transfers. A payment that the chain has committed, even while paused, is missing here until it is certified, so do not pay again. Search for its id instead.";

/** @typedef {{ wallet: string, chain: number }} Account */

/**
 * @param {Account} account
 * @param {AbortSignal} signal
 */
function createBalanceView(account, signal) {
  let asOf = "";
  return createPagedView(signal, {
    pageSize: PAGE_SIZE,
    async fetchPage(pageToken) {
      const request = { ...account, pageToken, pageSize: PAGE_SIZE };
      const page = await callApi("ListBalances", request, signal);
      const items = page.balances ?? [];
      await loadListings(items, signal);
      // The first page is the oldest.
      if (pageToken === "")
        asOf = `Read at ${formatTime(Date.now())}, at certified height ${formatCount(BigInt(page.height))}.`;
      return { ...page, items };
    },
    render(balances) {
      const rows = balances.map((balance) => [createAmount(balance), describeToken(balance.token)]);
      return [createTable({ Balance: "number", Token: "prose" }, rows), createNote(asOf)];
    },
    emptyText: "No balance.",
  });
}

/**
 * @param {NonNullable<Responses["ListUnclaimedTransfers"]["transfers"]>} transfers
 * @param {boolean} isSender
 */
function createTransferTable(transfers, isSender) {
  const rows = transfers.map(({ exit, waitingFor, bookedAtMs }) => [
    createPaymentLink(exit),
    createAmount(exit),
    isSender ? createWalletLink(exit.recipient, exit.destination) : createSenderLink(exit),
    formatTime(bookedAtMs),
    describeWait(waitingFor, exit.terms),
    createReference(exit),
  ]);
  return createTable(
    {
      Transfer: "text",
      Amount: "number",
      [isSender ? "To" : "From"]: "text",
      Sent: "text",
      Status: "prose",
      Reference: "prose",
    },
    rows,
  );
}

/** @param {{ waitingFor: string }} transfer */
function getOutcome({ waitingFor }) {
  if (waitingFor === RETURNED_WAIT) return "returned";
  return UNKNOWN_OUTCOMES.has(waitingFor) ? "unknown" : "unclaimed";
}

/**
 * Returns the section of unclaimed transfers, and one for each of the other outcomes. Each has its
 * own pages, so that many of one kind hide none of another.
 * @param {Account} account
 * @param {"WALLET_ROLE_SENDER" | "WALLET_ROLE_RECIPIENT"} role
 * @param {AbortSignal} signal
 */
function createUnclaimedSections(account, role, signal) {
  const isSender = role === "WALLET_ROLE_SENDER";
  const subject = `${isSender ? "from" : "to"} this wallet`;
  const otherSections = /** @type {const} */ (["unknown", "returned"]).map((outcome) => ({
    outcome,
    container: createElement("div", { hidden: "" }),
  }));
  /** @param {ReturnType<typeof getOutcome>} shownOutcome */
  const createView = (shownOutcome) =>
    createPagedView(signal, {
      pageSize: PAGE_SIZE,
      async fetchPage(pageToken) {
        const request = { ...account, role, pageToken, pageSize: PAGE_SIZE };
        const page = await callApi("ListUnclaimedTransfers", request, signal);
        const { transfers = [], nextPageToken } = page;
        const items = transfers.filter((transfer) => getOutcome(transfer) === shownOutcome);
        const exits = items.map(({ exit }) => exit);
        await loadListings(exits, signal);
        if (shownOutcome === "unclaimed") await loadCheckpointTime(exits, signal);
        for (const { outcome, container } of otherSections) {
          const mayHaveItems =
            transfers.some((it) => getOutcome(it) === outcome) || (isSender && nextPageToken);
          if (mayHaveItems && !container.hasChildNodes()) {
            const { title, note } = OTHER_OUTCOMES[outcome];
            container.append(
              createSection(`${title} ${subject}`, createNote(note), createView(outcome)),
            );
          }
          if (outcome === shownOutcome && items.length > 0) container.hidden = false;
        }
        return { ...page, items };
      },
      render: (transfers) => [createTransferTable(transfers, isSender)],
      emptyText: isSender
        ? "None that is known to be unclaimed."
        : "None from the searched chains.",
      searchesChains: !isSender,
    });
  const title = `Unclaimed transfers ${subject} on chain ${account.chain}`;
  const containers = otherSections.map(({ container }) => container);
  return [createSection(title, createView("unclaimed")), ...containers];
}

/** @param {{ selfTransfer?: boolean }} entry */
function isSelfTransfer({ selfTransfer = false }) {
  return selfTransfer;
}

/** @param {NonNullable<Responses["ListHistory"]["entries"]>[number]} entry */
function describeKind(entry) {
  if (isSelfTransfer(entry)) return "to itself";
  if (isRefund(entry)) return "refund";
  return isReturn(entry) ? "return" : entry.kind.replace("ENTRY_KIND_", "").toLowerCase();
}

/**
 * @param {Account} account
 * @param {string} reference Empty for every entry.
 * @param {AbortSignal} signal
 */
function createHistoryView(account, reference, signal) {
  return createPagedView(signal, {
    pageSize: PAGE_SIZE,
    async fetchPage(pageToken) {
      const request = { ...account, reference, pageToken, pageSize: PAGE_SIZE };
      const page = await callApi("ListHistory", request, signal);
      const items = page.entries ?? [];
      await loadListings(items, signal);
      return { ...page, items };
    },
    render(entries) {
      const rows = entries.map((entry) => [
        createPaymentLink(entry),
        describeKind(entry),
        createAmount(entry),
        createSenderLink(entry),
        createWalletLink(entry.recipient, entry.destination),
        formatTime(entry.bookedAtMs),
        createReference(entry),
      ]);
      return [
        createTable(
          {
            Transfer: "text",
            Kind: "text",
            Amount: "number",
            From: "text",
            To: "text",
            Booked: "prose",
            Reference: "prose",
          },
          rows,
        ),
        ...(entries.some(isSelfTransfer) ? [createNote(SELF_TRANSFER_NOTE)] : []),
      ];
    },
    emptyText: reference === "" ? "No transfers." : "No transfer has exactly this reference.",
  });
}

/**
 * @param {Account} account
 * @param {string} reference
 */
function createReferenceForm({ wallet, chain }, reference) {
  const input = createElement("input", { type: "text", value: reference });
  const field = createElement("label", {}, "Only with the reference ", input);
  const form = createElement("form", { class: "row" }, field, createElement("button", {}, "Find"));
  form.addEventListener("submit", (event) => {
    event.preventDefault();
    location.hash = buildRoute(["wallet", wallet], { chain, reference: input.value });
  });
  return form;
}

/**
 * @param {Account} account
 * @param {string} reference
 * @param {AbortSignal} signal
 */
function createAccountSections(account, reference, signal) {
  const onChain = `on chain ${account.chain}`;
  return [
    createProblemView(signal, (chain) => chain === account.chain),
    createNote(`The tables were requested at ${formatTime(Date.now())} and do not update.`),
    createSection(`Balances ${onChain}`, createBalanceView(account, signal)),
    ...createUnclaimedSections(account, "WALLET_ROLE_RECIPIENT", signal),
    ...createUnclaimedSections(account, "WALLET_ROLE_SENDER", signal),
    createSection(
      `History ${onChain}`,
      createNote(HISTORY_NOTE),
      createReferenceForm(account, reference),
      createHistoryView(account, reference, signal),
    ),
    createSection("Statement", createStatementForm(account)),
  ];
}

/**
 * @param {string} wallet
 * @param {number | undefined} requestedChain Default: the wallet's first chain.
 * @param {string} reference
 * @param {AbortSignal} signal
 */
function createWalletSections(wallet, requestedChain, reference, signal) {
  const details = createElement("div");
  let shownChain = requestedChain;
  /** @param {number} chain */
  const getRoute = (chain) => buildRoute(["wallet", wallet], { chain });
  /** @param {number | undefined} chain */
  function showChain(chain) {
    if (chain === undefined || details.hasChildNodes()) return;
    details.append(
      createValidatedView({ chain }, signal, () =>
        createAccountSections({ wallet, chain }, reference, signal),
      ),
    );
  }
  showChain(requestedChain);
  const chainList = createPagedView(signal, {
    pageSize: Infinity,
    async fetchPage(pageToken) {
      const page = await callApi(
        "FindWallet",
        { wallet, pageToken, includeIncoming: true },
        signal,
      );
      return { ...page, items: [...(page.chains ?? []), ...(page.incomingChains ?? [])] };
    },
    render(found) {
      const chains = [...new Set(found)].sort((left, right) => left - right);
      shownChain ??= found[0];
      showChain(shownChain);
      const links = chains.map((chain) => {
        const link = createElement("a", { href: getRoute(chain) }, String(chain));
        if (chain === shownChain) link.setAttribute("aria-current", "page");
        return link;
      });
      return [createElement("div", { class: "row choices" }, ...links)];
    },
    emptyText:
      "This wallet has no balance, history or recent incoming transfer on any searched chain.",
    deniedText: "This wallet may exist, but not on a chain of your API key.",
    searchesChains: true,
  });
  const form = createNumberForm("Another chain", 0, getRoute);
  const hint = "An old unclaimed transfer may wait for the wallet on a chain that is not listed.";
  form.append(createElement("span", { class: "muted" }, hint));
  return [
    createSection("Chains with a balance, history or incoming transfer", chainList, form),
    details,
  ];
}

/**
 * @param {string} wallet
 * @param {number | undefined} requestedChain
 * @param {string} reference Filters the history, unless it is empty.
 * @param {AbortSignal} signal
 */
export function createWalletPage(wallet, requestedChain, reference, signal) {
  return [
    createElement("h1", {}, "Wallet ", createElement("code", {}, wallet)),
    createValidatedView({ address: wallet }, signal, () =>
      createWalletSections(wallet, requestedChain, reference, signal),
    ),
  ];
}
