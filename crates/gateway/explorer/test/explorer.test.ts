// The explorer in Chromium, against a devnet with transfers flowing from chain 0 to chain 1.

import assert from "node:assert/strict";
import { generateKeyPairSync, sign } from "node:crypto";
import { after, test } from "node:test";
import { setTimeout } from "node:timers/promises";
import {
  type Action,
  type ClaimMode,
  ExternalWallet,
  generateTransferId,
  type HolderKey,
  parseWalletKey,
} from "@buttonwood/sdk";
import { launchBrowser } from "@buttonwood/test-support/browser";
import { startDevnet } from "@buttonwood/test-support/devnet";
import { waitUntil } from "@buttonwood/test-support/wait";
import { formatAmount } from "../public/format.js";
import { createPageOpener, findSection, readColumn, submitSearch, waitForText } from "./pages.js";
import { connectAlice, generateAddress, startTraffic } from "./traffic.js";

const MAX_AMOUNT = 2n ** 128n - 1n;
const CHAIN_2_REPLICAS = [0, 1, 2].map((index) => `chain-2-replica-${index}`);

const devnet = await startDevnet(3);
const browser = await launchBrowser();
const openPage = createPageOpener(browser, devnet);
const { client, alice } = await connectAlice(devnet);
const stopTraffic = await startTraffic(client, alice);
after(async () => {
  await browser.close();
  await stopTraffic().finally(devnet.stop);
});

async function submitAction(chain: number, action: Action, transferId = generateTransferId()) {
  const receipt = await client.submit(
    await client.signAction(alice, chain, action, { transferId }),
  );
  return { receipt, transferId };
}

function buildWithdrawal(
  recipient: string,
  amounts: bigint[],
  claimMode: ClaimMode,
  destination = 1,
): Action {
  const outputs = amounts.map((amount) => ({
    destination,
    recipient,
    token: "0:0",
    amount,
    claimMode,
  }));
  return { kind: "withdraw", outputs };
}

/** Suspends `nodes` while `check` runs. */
async function runWhileSuspended(nodes: string[], check: () => Promise<void>): Promise<void> {
  for (const node of nodes) await devnet.killNode(node, "SIGSTOP");
  try {
    await check();
  } finally {
    for (const node of nodes) await devnet.killNode(node, "SIGCONT");
  }
}

test("a transfer's stages and a wallet's statement show booking times", async (context) => {
  const recipient = await generateAddress();
  const withdrawal = buildWithdrawal(recipient, [2_000_000n, 500_000n], "automatic");
  const { receipt, transferId } = await submitAction(0, withdrawal);
  await client.waitForSettlement(receipt);
  const page = await openPage(context, `#/transfer/${transferId}`);
  await page.getByRole("status").getByText("Settled").waitFor();
  const [debitedAt = "", settledAt = ""] = await page.locator(".steps time").allTextContents();
  assert.match(debitedAt, /\.\d{3} UTC$/);
  assert.ok(debitedAt <= settledAt);

  await page.goto(`${devnet.explorerUrl}#/wallet/${recipient}?chain=1`);
  await page.getByLabel("First day").fill("");
  await page.getByRole("button", { name: "Open statement" }).click();
  await waitForText(page, /^Booked from the genesis until before .* has not ended/);
  const entries = findSection(page, "Entries");
  assert.deepEqual(await readColumn(entries, 4), ["2 DEV0", "0.5 DEV0"]);
  assert.equal((await readColumn(entries, 1)).at(-1), settledAt);
  const cells = await findSection(page, "Balances").locator("td").allTextContents();
  assert.deepEqual(cells, ["DEV0 (0:0)", "0 DEV0", "2.5 DEV0", "0", "2"]);
  for (const [query, expected] of [
    [`wallet=${await generateAddress()}`, "No entry is booked in this period"],
    ["last=2020-01-01", "the period ends before the genesis"],
    ["last=2999-01-01", "This period has not ended"],
    ["first=2020-02-30", "“2020-02-30” is not a date"],
  ] as const) {
    await waitForText(await openPage(context, `#/statement/1?${query}`), expected);
  }
});

test("a returned output is not shown as settled, and its return links to its transfer", async (context) => {
  const recipient = await generateAddress();
  await submitAction(0, { kind: "setWallet", wallet: recipient, state: "blocked" });
  const payment = { recipient, token: "1:0", amount: 5n, returnable: true };
  const outputs = [{ ...payment, destination: 0, claimMode: "automatic" } as const];
  const { transferId } = await submitAction(1, { kind: "withdraw", outputs });
  const page = await openPage(context);
  await submitSearch(page, transferId);
  await waitForText(findSection(page, "Outputs"), "because the recipient's wallet is blocked");
  assert.equal(await findSection(page, "Status").getByRole("status").textContent(), "Returned");

  await waitUntil("the return is credited", async () => {
    const entries = client.listHistory({ chain: 1, wallet: alice.address });
    for await (const { terms } of entries) if (terms?.returnReason) return true;
    return false;
  });
  await page.goto(`${devnet.explorerUrl}#/wallet/${alice.address}?chain=1`);
  await waitForText(findSection(page, "Returned transfers from"), "Returned to its sender");
  await page.getByRole("row", { name: "Returned by" }).getByRole("link").first().click();
  await waitForText(findSection(page, "Outputs"), "because the recipient's wallet is blocked");
});

test("a wallet's history is filtered by a reference, which stays text", async (context) => {
  const [recipient, reference] = [await generateAddress(), "<b>INV 1&2</b>#é"];
  for (const text of [reference, "INV 2"]) {
    const payment = { recipient, token: "0:0", amount: 1n, reference: text };
    await submitAction(0, { kind: "transfer", ...payment });
  }
  const page = await openPage(context, `#/wallet/${recipient}?chain=0`);
  const history = findSection(page, "History on chain 0");
  await history.getByText("INV 2").waitFor();
  await page.getByLabel("Only with the reference").fill(reference);
  await history.getByRole("button", { name: "Find" }).click();
  await history.getByText("INV 2").waitFor({ state: "detached" });
  assert.deepEqual(await readColumn(history, 7), [reference]);
});

test("a reference stays text on every page", async (context) => {
  const [recipient, reference] = [await generateAddress(), '<img src=x onerror="a">  &amp; \u202e'];
  const output = { destination: 1, recipient, token: "0:0", amount: 1n, reference };
  const action = { kind: "withdraw", outputs: [{ ...output, claimMode: "automatic" }] } as const;
  const { receipt, transferId } = await submitAction(0, {
    ...action,
    outputs: [...action.outputs],
  });
  await client.waitForSettlement(receipt);
  for (const [fragment, section, columnNumber] of [
    [`#/transfer/${transferId}`, "Outputs", 5],
    [`#/wallet/${recipient}?chain=1`, "History on", 7],
    [`#/statement/1?wallet=${recipient}`, "Entries", 7],
  ] as const) {
    const page = await openPage(context, fragment);
    assert.deepEqual(await readColumn(findSection(page, section), columnNumber), [reference]);
    const mark = page.locator(".reference .invisible");
    assert.equal(await mark.getAttribute("data-code"), "U+202E");
    assert.ok(((await mark.boundingBox())?.width ?? 0) > 20);
  }
});

test("a transfer names the holders that have signed it", async (context) => {
  const pairs = [0, 1, 2].map(() => generateKeyPairSync("ec", { namedCurve: "P-256" }));
  const holders = pairs.map(({ publicKey }) => {
    const point = publicKey.export({ type: "spki", format: "der" }).subarray(-65);
    return parseWalletKey(`p256:${point.toString("hex")}`) as HolderKey;
  });
  const wallet = new ExternalWallet(
    { kind: "threshold", threshold: 2, salt: generateTransferId(), holders },
    pairs.slice(1).map(
      ({ privateKey }) =>
        ({ message }) =>
          Promise.resolve(sign("sha256", message, privateKey)),
    ),
  );
  const action = { kind: "transfer", recipient: wallet.address, token: "0:0", amount: 1n } as const;
  await submitAction(0, action);
  const signed = await client.signAction(wallet, 0, action);
  await client.submit(signed);
  const page = await openPage(context, `#/transfer/${signed.operation.transferId}`);
  const section = findSection(page, "Signed by 2 of 3 holders");
  await waitForText(section, "p256:");
  assert.deepEqual(
    await section.getByRole("listitem").allTextContents(),
    holders.slice(1).map(({ key }) => `p256:${Buffer.from(key).toString("hex")}`),
  );
});

test("amounts are exact", () => {
  assert.equal(formatAmount("0", 6), "0");
  assert.equal(formatAmount("1", 18), "0.000000000000000001");
  assert.equal(formatAmount("1000", 0), "1,000");
  assert.equal(formatAmount("1000500000", 6), "1,000.5");
  assert.equal(formatAmount(String(MAX_AMOUNT), 38), "3.40282366920938463463374607431768211455");
});

test("only a gateway serves the explorer, under a strict policy", async () => {
  const response = await fetch(devnet.urls[0] ?? "");
  assert.equal(response.url, devnet.explorerUrl);
  assert.match(response.headers.get("content-security-policy") ?? "", /^default-src 'none';/);
  assert.equal((await fetch(`${devnet.explorerUrl}missing.js`)).status, 404);
  const status = (await devnet.runCommand("devnet", "status")) as {
    explorer: string;
    nodes: { node: string; url: string }[];
  };
  assert.equal(status.explorer, devnet.explorerUrl);
  const replica = status.nodes.find(({ node }) => node === "chain-0-replica-0");
  assert.equal((await fetch(`${replica?.url ?? ""}/explorer/`)).ok, false);
});

test("all explorers share at most one new summary a second", async () => {
  const summaries = new Set<string>();
  const startMs = performance.now();
  while (summaries.size < 3) {
    const bodies = Array.from({ length: 20 }, async () =>
      (await fetch(`${devnet.explorerUrl}summary.json`)).text(),
    );
    for (const body of await Promise.all(bodies)) summaries.add(body);
  }
  assert.ok(performance.now() - startMs >= 1_000 * (summaries.size - 2));
});

test("the overview shows live throughput, and polls only while it is visible", async (context) => {
  const page = await openPage(context);
  await waitForText(page, "3 of 3");
  await waitForText(findSection(page, "Busiest chains"), "Chain 1");
  const total = page.locator("dt:text('Claims in all') + dd");
  const cell = page.getByRole("link", { name: "Chain 2: healthy" });
  await cell.focus();
  const firstTotal = Number(await total.textContent());
  await waitUntil("a higher total", async () => Number(await total.textContent()) > firstTotal);
  assert.equal(await cell.evaluate((element) => element === document.activeElement), true);
  const rate = page.locator("dt:text('Claims a second') + dd");
  await waitUntil("a positive rate", async () => Number(await rate.textContent()) > 0);
  assert.match((await page.locator("path.settled").getAttribute("d")) ?? "", /^M.*L/);

  // A headless page is always visible.
  const setHidden = (value: boolean) =>
    page.evaluate((value) => {
      Object.defineProperty(document, "hidden", { value, configurable: true });
      document.dispatchEvent(new Event("visibilitychange"));
    }, value);
  await setHidden(true);
  await page.locator(".stale").waitFor();
  let requestCount = 0;
  page.on("request", () => requestCount++);
  await setTimeout(3_000);
  assert.equal(requestCount, 0);
  await setHidden(false);
  await page.locator(".stale").waitFor({ state: "detached" });
});

test("a search follows a manual transfer until it settles", async (context) => {
  const recipient = await generateAddress();
  const { transferId } = await submitAction(
    0,
    buildWithdrawal(recipient, [1_234_000_001n], "manual"),
  );
  const page = await openPage(context);
  await page.keyboard.press("/");
  await page.keyboard.type(`  ${recipient.toUpperCase()} \n`);
  await waitForText(findSection(page, "Unclaimed transfers to"), "1,234.000001 DEV0");
  const walletUrl = page.url();

  await submitSearch(page, ` ${transferId.toUpperCase()}\t`);
  await waitForText(findSection(page, "Status"), "Waits for a manual claim");
  const command = (await page.getByText("buttonwood claim").last().textContent()) ?? "";
  await devnet.runCommand(...command.split(" ").slice(1));
  await page.getByRole("status").getByText("Settled").waitFor();

  await page.goBack();
  assert.equal(page.url(), walletUrl);
  await waitForText(findSection(page, "Balances on chain 1"), "1,234.000001 DEV0");
  await waitForText(findSection(page, "Unclaimed transfers to"), "None from the searched chains.");
  await findSection(page, "History").locator("td a").first().click();
  const sharedPage = await openPage(context, new URL(page.url()).hash);
  await waitForText(findSection(sharedPage, "Outputs"), "1,234.000001 DEV0");
});

test("an id that is used twice lists both transfers", async (context) => {
  const recipient = await generateAddress();
  const { transferId } = await submitAction(0, {
    kind: "transfer",
    recipient,
    token: "0:0",
    amount: 1n,
  });
  await submitAction(2, { kind: "transfer", recipient, token: "2:0", amount: 1n }, transferId);
  const page = await openPage(context, `#/transfer/${transferId}`);
  const matches = findSection(page, "Transfers with this id");
  assert.deepEqual(
    (await readColumn(matches, 2)).map((text) => text.at(-1)),
    ["0", "2"],
  );
  await matches.locator("td:first-child a").last().click();
  await waitForText(findSection(page, "Status"), "This operation stays on its chain");
  await waitForText(findSection(page, "Status"), /Chain 2, epoch \d+/);
  assert.deepEqual(await readColumn(findSection(page, "Payment"), 1), ["0.000001 DEV2"]);
});

test("a wallet's history and unclaimed transfers are paged without a gap or repeat", async (context) => {
  const recipient = await generateAddress();
  const amounts = Array.from({ length: 30 }, (_, index) => BigInt(index + 1) * 1_000_000n);
  await submitAction(0, buildWithdrawal(recipient, amounts, "manual"));
  const { receipt } = await submitAction(0, buildWithdrawal(recipient, amounts, "automatic"));
  await client.waitForSettlement(receipt);
  const page = await openPage(context, `#/wallet/${recipient}`);
  const expected = amounts.map((_, index) => `${index + 1} DEV0`).sort();
  for (const [name, columnNumber] of [
    ["History", 3],
    ["Unclaimed transfers to", 2],
  ] as const) {
    const section = findSection(page, name);
    await section.getByRole("button", { name: "Show more" }).click();
    await section.locator("tbody tr").nth(25).waitFor();
    assert.deepEqual((await readColumn(section, columnNumber)).sort(), expected);
  }
});

test("a chain shows its epochs in pages and its balance tree exactly", async (context) => {
  const operation = { kind: "create", index: 7, amount: MAX_AMOUNT, cap: MAX_AMOUNT } as const;
  await submitAction(0, { kind: "issue", recipient: alice.address, operation });
  await waitUntil("height 31", async () => (await client.getCertificate(0)).header.height > 30n);
  const page = await openPage(context);
  await submitSearch(page, " Chain 0 ");
  const tree = findSection(page, "Balance tree");
  assert.deepEqual(await readColumn(tree, 4), [
    "1,000,000,000 DEV0",
    "340,282,366,920,938,463,463,374,607,431,768,211,455 base units of 0:7",
  ]);
  const epochs = findSection(page, "Epochs");
  const latest = await readColumn(epochs, 1);
  await page.getByRole("link", { name: "Older epochs" }).click();
  await epochs
    .locator(`tr:first-child td:first-child:text-is("${Number(latest.at(-1)) - 1}")`)
    .waitFor();
  await page.getByLabel("From height").fill("2");
  await page.keyboard.press("Enter");
  await epochs.locator(`tr:first-child td:first-child:text-is("2")`).waitFor();
  assert.deepEqual(await readColumn(epochs, 1), ["2", "1"]);
  assert.equal(await page.getByRole("link", { name: "Older epochs" }).count(), 0);
});

test("a search that finds nothing says why, and markup stays text", async (context) => {
  const page = await openPage(context);
  const wrongChecksum = alice.address.slice(0, -1) + (alice.address.endsWith("q") ? "p" : "q");
  for (const [query, expected] of [
    ["3", "There is no chain 3. The chains are 0 to 2."],
    [wrongChecksum, "is not a valid address"],
    ["<b>100% & more</b>", "“<b>100% & more</b>” is not a transfer id"],
  ] as const) {
    await submitSearch(page, query);
    await waitForText(page, expected);
    assert.equal(await page.locator("[role=alert], section").count(), 1, query);
  }
  const wallet = await openPage(context, `#/wallet/${alice.address}?chain=3`);
  await waitForText(wallet, "There is no chain 3.");
  assert.equal(await wallet.getByRole("alert").count(), 1);
});

test("a search for a UUID that is not found warns, and updates when it arrives", async (context) => {
  const transferId = generateTransferId();
  const page = await openPage(context);
  await submitSearch(page, transferId.replace(/^(.{8})(.{4})(.{4})(.{4})/, "$1-$2-$3-$4-"));
  await waitForText(page, /^No searched chain has a transfer with this id.*do not pay again/);
  await submitAction(0, buildWithdrawal(alice.address, [7_000_000n], "automatic"), transferId);
  await waitForText(findSection(page, "Outputs"), "7 DEV0");
});

test("a busy sender's old unclaimed transfer is shown without a click", async (context) => {
  const recipient = await generateAddress();
  await submitAction(0, buildWithdrawal(recipient, [4_321_000_000n], "manual"));
  for (let index = 0; index < 6; index++) {
    const action = buildWithdrawal(recipient, Array<bigint>(1_000).fill(1n), "automatic");
    const { receipt } = await submitAction(0, action);
    if (index === 5) await client.waitForSettlement(receipt);
  }
  const page = await openPage(context, `#/wallet/${alice.address}`);
  await waitForText(findSection(page, "Unclaimed transfers from"), "4,321 DEV0");
});

test("a stuck transfer shows its payments, and names the chain that holds it up", async (context) => {
  const recipient = await generateAddress();
  const sent = await submitAction(0, buildWithdrawal(recipient, [5_000_000n], "manual", 2));
  await runWhileSuspended(CHAIN_2_REPLICAS, async () => {
    const page = await openPage(context, `#/transfer/${sent.transferId}`);
    await waitForText(findSection(page, "Outputs"), "5 DEV0");
    const wallet = await openPage(context, `#/wallet/${recipient}?chain=2`);
    await waitForText(findSection(wallet, "Unclaimed transfers to"), "chain 2 did not answer");
  });

  const transferId = generateTransferId();
  const payment = { kind: "transfer", recipient, token: "2:0", amount: 6_000_000n } as const;
  await devnet.runCommand("operator", "pause-chain", "2");
  const submission = submitAction(2, payment, transferId);
  try {
    const page = await openPage(context, `#/transfer/${transferId}`);
    await waitForText(findSection(page, "Payment"), "6 DEV2");
    await waitForText(page, "Chain 2 is not healthy (paused)");
    const wallet = await openPage(context, `#/wallet/${recipient}`);
    await waitForText(wallet, "chain 2 is paused or stopped");
  } finally {
    await devnet.runCommand("operator", "resume-chain", "2");
    await submission;
  }
});

test("every page fits a phone's width", async (context) => {
  const { transferId } = await submitAction(0, buildWithdrawal(alice.address, [1n], "manual"));
  for (const fragment of [
    "#/",
    "#/chain/0",
    `#/wallet/${alice.address}`,
    `#/transfer/${transferId}`,
  ]) {
    const page = await openPage(context, fragment, 320);
    await page.locator("table:visible").first().waitFor();
    await waitUntil("the page", async () => (await page.getByText("Loading…").count()) === 0);
    assert.equal(await page.evaluate(() => document.documentElement.scrollWidth), 320, fragment);
  }
});

test("a paused or dead chain is listed as a problem, and a search says that it is incomplete", async (context) => {
  const overview = await openPage(context);
  const problems = findSection(overview, "Problems");
  await devnet.runCommand("operator", "pause-chain", "2");
  await waitForText(problems, "the operator has paused it");
  const { transferId } = await submitAction(
    0,
    buildWithdrawal(alice.address, [1n], "automatic", 2),
  );
  const transfer = await openPage(context, `#/transfer/${transferId}`);
  await waitForText(transfer, "Chain 2 is not healthy (paused)");
  await waitForText(findSection(transfer, "Status"), /(Waits for|Outcome unknown:) .*destination/);
  await devnet.runCommand("operator", "resume-chain", "2");
  await transfer.getByRole("status").getByText("Settled").waitFor();
  await waitForText(overview, "3 of 3");
  await runWhileSuspended(CHAIN_2_REPLICAS, async () => {
    const page = await openPage(context, `#/transfer/${"0".repeat(32)}`);
    await waitForText(page, /incomplete: chains? (\d, )*2 did not answer/);
    assert.equal(await page.getByText("No searched chain has").count(), 0);
    await waitForText(problems, /no certificate for \d+ s; replica 0 is unreachable/);
    await overview.getByRole("link", { name: "Chain 2: behind" }).waitFor();
  });
  await waitForText(overview, "3 of 3");
});

test("figures are marked as stale while the gateway or the aggregator is down", async (context) => {
  const page = await openPage(context);
  await waitForText(page, "Healthy chains");
  for (const [nodes, cause] of [
    [["gateway-0"], /^Not live: the gateway does not answer\. The figures below are from/],
    [[0, 1, 2].map((index) => `aggregator-replica-${index}`), /^Not live: .*aggregator/],
  ] as const) {
    await runWhileSuspended([...nodes], async () => {
      await waitForText(page.getByRole("alert"), cause);
      await waitForText(page.locator(".stale"), "Healthy chains");
    });
    await page.locator(".stale").waitFor({ state: "detached" });
  }
});

test("a page that was opened during an outage recovers by itself", async (context) => {
  const page = await openPage(context);
  await page.route("**/ListCertificates", (route) => route.abort());
  await submitSearch(page, "1");
  const epochs = findSection(page, "Epochs");
  await waitForText(epochs, "Cannot load this: the gateway does not answer");
  await page.unroute("**/ListCertificates");
  assert.ok((await readColumn(epochs, 1)).length > 0);

  await runWhileSuspended(CHAIN_2_REPLICAS, async () => {
    await submitSearch(page, alice.address);
    await waitForText(findSection(page, "Chains"), /2 did not answer/);
  });
  await findSection(page, "Chains").getByRole("link", { name: "2" }).waitFor();
  await waitUntil("no warning", async () => (await page.getByRole("alert").count()) === 0);
});
