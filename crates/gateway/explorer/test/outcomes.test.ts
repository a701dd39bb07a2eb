// No page makes a paid transfer look unpaid, or one payment look like two. Each test that stops or
// closes a chain has a chain of its own.

import assert from "node:assert/strict";
import { writeFile } from "node:fs/promises";
import { join } from "node:path";
import { after, test, type TestContext } from "node:test";
import { type ClaimMode, generateTransferId } from "@buttonwood/sdk";
import { launchBrowser } from "@buttonwood/test-support/browser";
import { startDevnet } from "@buttonwood/test-support/devnet";
import { waitUntil } from "@buttonwood/test-support/wait";
import { createPageOpener, findSection, readColumn, submitSearch, waitForText } from "./pages.js";
import { connectAlice, generateAddress } from "./traffic.js";

// Only protocol version 1 has payouts on markers.
const devnet = await startDevnet(6, 1);
const browser = await launchBrowser();
const openPage = createPageOpener(browser, devnet);
const { client, alice } = await connectAlice(devnet);
after(async () => {
  await browser.close();
  await devnet.stop();
});

/** Pays `recipient` 5 of the source's token on each of `destinations`. */
async function sendTransfer(
  source: number,
  destinations: number[],
  recipient: string,
  claimMode: ClaimMode = "automatic",
) {
  const transferId = generateTransferId();
  const payment = { recipient, token: `${source}:0`, amount: 5_000_000n, claimMode };
  const outputs = destinations.map((destination) => ({ ...payment, destination }));
  const receipt = await client.submit(
    await client.signAction(alice, source, { kind: "withdraw", outputs }, { transferId }),
  );
  if (claimMode === "automatic") await client.waitForSettlement(receipt);
  return transferId;
}

/** Suspends the replicas of `group` until the test ends. */
async function suspendGroup(context: TestContext, group: string): Promise<void> {
  for (const index of [0, 1, 2]) {
    await devnet.killNode(`${group}-replica-${index}`, "SIGSTOP");
    context.after(() => devnet.killNode(`${group}-replica-${index}`, "SIGCONT"));
  }
}

test("a malformed link names its wrong part", async (context) => {
  const transferId = generateTransferId();
  const truncatedId = transferId.slice(0, 20);
  for (const [fragment, expected] of [
    [`#/transfer/${truncatedId}`, `“${truncatedId}” is not a transfer id`],
    [`#/transfer/${truncatedId}?source=0&sender=${alice.address}`, `“${truncatedId}” is not a`],
    [`#/transfer/${transferId}?source=x&sender=${alice.address}`, "“x” is not a chain number"],
    [`#/wallet/${alice.address}?chain=-1`, "“-1” is not a chain number"],
    ["#/chain/0?height=abc", "“abc” is not a height"],
    ["#/chain/0?height=0", "“0” is not a height"],
  ] as const) {
    await waitForText((await openPage(context, fragment)).getByRole("alert"), expected);
  }
});

test("a wallet's page names the sources whose older exits were not searched", async (context) => {
  const page = await openPage(context);
  // A real source needs over 250,000 exits for this.
  await page.route("**/FindWallet", (route) => {
    const { pageToken } = route.request().postDataJSON() as { pageToken?: string };
    const json = pageToken
      ? { partiallySearchedSources: [1] }
      : { partiallySearchedSources: [4], nextPageToken: "AA==" };
    return route.fulfill({ json });
  });
  await submitSearch(page, await generateAddress());
  const chains = findSection(page, "Chains with");
  await waitForText(chains, "chains 1, 4 have older transfers that were not searched");
  await waitForText(chains, "Nothing found so far");
});

test("a payout's markers are shown as changing no balance", async (context) => {
  const rows = `destination,to,token,amount\n0,${await generateAddress()},DEV0,3\n`;
  await writeFile(join(devnet.temporaryDirectory, "payout.csv"), rows);
  const keyFile = join(devnet.directory, "wallets/alice.key");
  await devnet.runCommand("transfer", "--key", keyFile, "--chain", "0", "--file", "payout.csv");
  const page = await openPage(context, `#/wallet/${alice.address}?chain=0`);
  const history = findSection(page, "History on");
  await waitForText(history, "changes no balance");
  const [paymentKind, ...markerKinds] = await readColumn(history, 2);
  assert.deepEqual([paymentKind, ...new Set(markerKinds)], ["local", "to itself"]);
  await history.locator("td:first-child a").last().click();
  await waitForText(findSection(page, "Payment"), "changes no balance");
});

test("a paused chain's history says that it lacks committed payments", async (context) => {
  const [transferId, recipient] = [generateTransferId(), await generateAddress()];
  const payment = { kind: "transfer", recipient, token: "1:0", amount: 6_000_000n } as const;
  const operation = await client.signAction(alice, 1, payment, { transferId });
  await devnet.runCommand("operator", "pause-chain", "1");
  // The submission may time out during the pause. The search shows that it was committed.
  const submission = Promise.allSettled([client.submit(operation)]);
  context.after(async () => {
    await devnet.runCommand("operator", "resume-chain", "1");
    await submission;
  });
  const transfer = await openPage(context, `#/transfer/${transferId}`);
  await waitForText(findSection(transfer, "Payment"), "6 DEV1");
  const wallet = await openPage(context, `#/wallet/${alice.address}?chain=1`);
  await waitForText(findSection(wallet, "History on"), /missing here until.*do not pay again/);
  await waitForText(wallet, "the operator has paused it");
});

test("a stopped destination hides only its own outputs' status", async (context) => {
  const transferId = await sendTransfer(0, [1, 2], await generateAddress());
  await suspendGroup(context, "chain-2");
  const page = await openPage(context, `#/transfer/${transferId}?source=0&sender=${alice.address}`);
  const rows = findSection(page, "Outputs").getByRole("row");
  await waitForText(rows.filter({ hasText: "on chain 1" }), "Settled");
  await waitForText(rows.filter({ hasText: "on chain 2" }), "may have credited it");
  const status = findSection(page, "Status");
  await waitForText(status, "may have credited it");
  await waitForText(status, "before you pay again");
  const states = await status.locator(".steps small").allTextContents();
  assert.deepEqual(states, ["Done", "Done", "Unknown", "Unknown"]);
});

test("an outage does not date a wallet's balances to its start", async (context) => {
  const page = await openPage(context);
  const summary = page.waitForResponse("**/summary.json");
  await page.goto(`${devnet.explorerUrl}#/wallet/${alice.address}?chain=0`);
  await waitForText(findSection(page, "Balances"), /^Read at .*, at certified height/);
  await summary;
  await page.waitForResponse("**/summary.json");
  await page.route("**/summary.json", (route) => route.abort());
  await waitForText(page.getByRole("alert"), /^Not live: .* The checks of the chains' health are/);
  assert.equal(await page.getByText("The figures below").count(), 0);
});

test("a search without the aggregator shows what it has, and then completes", async (context) => {
  const transferId = await sendTransfer(0, [1], await generateAddress());
  const page = await openPage(context);
  await context.test("during the outage", async (outage) => {
    await suspendGroup(outage, "aggregator");
    await submitSearch(page, transferId);
    await waitForText(page, /^From .* on chain 0/);
    await submitSearch(page, generateTransferId());
    await waitForText(page, /^Nothing found so far.*do not pay again/);
    await waitForText(page, /cannot ask the aggregator.*Trying again/);
  });
  await waitForText(page, "No searched chain has a transfer with this id");
});

test("a closed source's transfers are found while its replicas run", async (context) => {
  const recipient = await generateAddress();
  const settledId = await sendTransfer(3, [0], recipient);
  await sendTransfer(3, [1], recipient, "manual");
  await devnet.runCommand("operator", "close-chain", "3");
  await waitUntil("an uncertified epoch that makes the balances unreadable", async () =>
    JSON.stringify(await devnet.runCommand("status", "--chain", "3")).includes("refused until"),
  );
  const page = await openPage(context, `#/transfer/${settledId}`);
  await page.getByRole("status").getByText("Settled").waitFor();
  const wallet = await openPage(context, `#/wallet/${recipient}?chain=1`);
  await waitForText(findSection(wallet, "Unclaimed transfers to"), "5 DEV3");
  await findSection(wallet, "Chains").getByRole("link", { name: "1" }).waitFor();
  await submitSearch(page, alice.address);
  await findSection(page, "Chains").getByRole("link", { name: "3" }).waitFor();
});

test("a settled transfer to a closed chain is not shown as unclaimed", async (context) => {
  const recipient = await generateAddress();
  await sendTransfer(0, [1], recipient, "manual");
  const unclaimedId = await sendTransfer(0, [4], recipient, "manual");
  // These are newer, and fill more than a page.
  await sendTransfer(0, Array<number>(30).fill(4), recipient);
  await devnet.runCommand("operator", "close-chain", "4");
  const page = await openPage(context);
  await waitForText(
    findSection(page, "Problems").getByRole("row", { name: "Chain 4" }),
    "closed it",
  );
  await page.goto(`${devnet.explorerUrl}#/wallet/${alice.address}?chain=0`);
  const unclaimed = findSection(page, "Unclaimed transfers from");
  await waitForText(unclaimed.getByRole("table"), "on chain 1");
  assert.equal(await unclaimed.getByText("on chain 4").count(), 0);
  await waitForText(findSection(page, "Transfers of unknown outcome"), "on chain 4");

  await submitSearch(page, unclaimedId);
  await waitForText(findSection(page, "Outputs"), "Chain 4 is closed, so no claim can finish");
  assert.equal(await page.getByText("buttonwood claim").count(), 0);

  await devnet.runCommand("operator", "upgrade-chains", "0");
  await devnet.runCommand("export-retirement", "--chain", "4", "--output-file", "4.retirement");
  const options = ["--retirement-file", "4.retirement", "--force", "--strand-balances"];
  await devnet.runCommand("operator", "retire-chain", "4", ...options);
  await page.goto(`${devnet.explorerUrl}#/wallet/${alice.address}?chain=0`);
  await page.getByRole("row", { name: "Refunded by" }).getByRole("link").first().click();
  await waitForText(findSection(page, "Outputs"), "because the destination is retired");
});

test("a closed chain that is gone is called closed, and a search keeps its advice", async (context) => {
  await devnet.runCommand("operator", "close-chain", "5");
  await suspendGroup(context, "chain-5");
  const page = await openPage(context);
  await page.getByRole("link", { name: "Chain 5: closed" }).waitFor();
  await submitSearch(page, generateTransferId());
  await waitForText(page, /^The search is incomplete: chain 5 is closed and cannot be read\.$/);
  await waitForText(page, /^Nothing found so far.*do not pay again/);
  await submitSearch(page, alice.address);
  await waitForText(findSection(page, "Chains"), /chain 5 is closed and cannot be read\.$/);
  for (const fragment of [
    "#/chain/5",
    `#/wallet/${alice.address}?chain=5`,
    `#/transfer/${generateTransferId()}?source=5&sender=${alice.address}`,
  ]) {
    await waitForText(await openPage(context, fragment), "chain 5 is closed, and does not answer");
  }
});

test("each search says that it omits chains that run other software", async (context) => {
  const note = "Chains that run other software are not searched";
  await waitForText(await openPage(context, `#/transfer/${generateTransferId()}`), note);
  const page = await openPage(context, `#/wallet/${await generateAddress()}?chain=0`);
  for (const name of ["Chains", "Unclaimed transfers to"])
    await waitForText(findSection(page, name), note);
});
