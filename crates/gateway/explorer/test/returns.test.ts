// No page shows a returned payment, or one past its deadline, as waiting for its credit.

import assert from "node:assert/strict";
import { join } from "node:path";
import { after, test } from "node:test";
import { generateTransferId } from "@buttonwood/sdk";
import { launchBrowser } from "@buttonwood/test-support/browser";
import { startDevnet } from "@buttonwood/test-support/devnet";
import { waitUntil } from "@buttonwood/test-support/wait";
import type { Page } from "playwright-core";
import { createPageOpener, findSection, readColumn, waitForText } from "./pages.js";
import { connectAlice, generateAddress } from "./traffic.js";

const devnet = await startDevnet(3);
const browser = await launchBrowser();
const openPage = createPageOpener(browser, devnet);
const { client, alice } = await connectAlice(devnet);
after(async () => {
  await browser.close();
  await devnet.stop();
});

const getTransferRoute = (transferId: string) =>
  `#/transfer/${transferId}?source=0&sender=${alice.address}`;
const walletRoute = `#/wallet/${alice.address}?chain=0`;

/** The shortest lifetime is two minutes, so the page is told that a day has passed. */
function advanceCheckpointTime(page: Page): Promise<unknown> {
  return page.route("**/GetNetworkInfo", (route) => {
    const { isRefresh } = route.request().postDataJSON() as { isRefresh?: boolean };
    const checkpoint = { timeMs: String(Date.now() + 86_400_000) };
    return isRefresh ? route.fulfill({ json: { checkpoint } }) : route.continue();
  });
}

test("a manual transfer past its deadline says that a claim returns it", async (context) => {
  const [transferId, recipient] = [generateTransferId(), await generateAddress()];
  const reference = "W".repeat(64);
  await devnet.runCommand(
    ...["transfer", "--key", join(devnet.directory, "wallets/alice.key"), "--chain", "0"],
    ...["--destination", "1", "--to", recipient, "--token", "DEV0", "--amount", "1", "--manual"],
    ...["--lifetime", "3600", "--id", transferId, "--reference", reference],
  );
  const page = await openPage(context, getTransferRoute(transferId), 700);
  await waitForText(findSection(page, "Status"), "Waits for a manual claim");
  await advanceCheckpointTime(page);
  await waitForText(findSection(page, "Status"), "Past its deadline");
  await waitForText(findSection(page, "Outputs"), "Past its deadline");
  const wallet = await openPage(context, "", 1000);
  await advanceCheckpointTime(wallet);
  await wallet.goto(devnet.explorerUrl + walletRoute);
  await waitForText(findSection(wallet, "Unclaimed transfers from"), "Past its deadline");
  await waitForText(findSection(wallet, "History on"), reference);
  for (const shown of [page, wallet]) {
    assert.equal(await shown.getByText("Waits for").count(), 0);
    for (const table of await shown.locator(".scroll:has(.reference)").all()) {
      const [frame, text] = [
        await table.boundingBox(),
        await table.getByText(reference).boundingBox(),
      ];
      assert.ok(frame && text && text.x + text.width <= frame.x + frame.width + 1);
    }
  }
});

test("a return stays returned while its destination is down, and once it is closed", async (context) => {
  const [blocked, open] = [await generateAddress(), await generateAddress()];
  const block = { kind: "setWallet", wallet: blocked, state: "blocked" } as const;
  await client.submit(await client.signAction(alice, 2, block));
  const transferIds = [];
  for (const recipient of [open, blocked]) {
    const transferId = generateTransferId();
    const payment = { recipient, token: "0:0", amount: 5n, returnable: true };
    const outputs = [{ ...payment, destination: 2, claimMode: "automatic" } as const];
    const action = { kind: "withdraw", outputs } as const;
    await client.submit(await client.signAction(alice, 0, action, { transferId }));
    transferIds.push(transferId);
  }
  await waitUntil("the return is credited", async () => {
    const entries = client.listHistory({ chain: 0, wallet: alice.address });
    for await (const { terms } of entries) if (terms?.returnReason) return true;
    return false;
  });
  for (const index of [0, 1, 2]) {
    await devnet.killNode(`chain-2-replica-${index}`, "SIGSTOP");
    context.after(() => devnet.killNode(`chain-2-replica-${index}`, "SIGCONT"));
  }
  const [settledId = "", returnedId = ""] = transferIds;
  const returned = await openPage(context, getTransferRoute(returnedId));
  await findSection(returned, "Status").getByText("Returned", { exact: true }).waitFor();
  assert.equal(await returned.getByText(/may have|Waits for/).count(), 0);
  const settled = await openPage(context, getTransferRoute(settledId));
  await waitForText(findSection(settled, "Status"), "Outcome unknown");
  assert.equal(await settled.getByText("Waits for").count(), 0);

  await devnet.runCommand("operator", "close-chain", "2");
  await waitUntil("the command line tells the two transfers apart", async () => {
    const command = ["unclaimed", "--chain", "0", alice.address, "--role", "sender"];
    const report = await devnet.runCommand(...command, "--other-chain", "2");
    const { transfers } = report as { transfers: { outcome: string }[] };
    return transfers.map(({ outcome }) => outcome).join() === "returned,unknown";
  });
  const wallet = await openPage(context, walletRoute);
  const statuses = await readColumn(findSection(wallet, "Returned transfers from"), 5);
  assert.deepEqual(statuses, ["Returned to its sender"]);
  assert.equal((await readColumn(findSection(wallet, "Transfers of unknown"), 5)).length, 1);
  const unclaimed = findSection(wallet, "Unclaimed transfers from");
  assert.equal(await unclaimed.getByText("on chain 2").count(), 0);
});
