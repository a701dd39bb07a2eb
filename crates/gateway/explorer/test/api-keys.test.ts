// A chain's page and the TypeScript SDK, against a gateway with an `api_keys_file`.

import assert from "node:assert/strict";
import { spawn } from "node:child_process";
import { once } from "node:events";
import { appendFile, readFile, writeFile } from "node:fs/promises";
import { join } from "node:path";
import { after, test } from "node:test";
import { Client, generateTransferId } from "@buttonwood/sdk";
import { launchBrowser } from "@buttonwood/test-support/browser";
import { startDevnet } from "@buttonwood/test-support/devnet";
import { waitUntil } from "@buttonwood/test-support/wait";
import { createPageOpener, findSection, readColumn, submitSearch, waitForText } from "./pages.js";
import { connectAlice, generateAddress } from "./traffic.js";

const devnet = await startDevnet(2);
const browser = await launchBrowser();
const openPage = createPageOpener(browser, devnet);
const { client: publicClient, alice } = await connectAlice(devnet);
after(async () => {
  await browser.close();
  await devnet.stop();
});

const limit = ["--capacity", "100", "--refill-per-second", "2"];
await devnet.runCommand("operator", "set-outflow-limit", "0", "0:0", ...limit);
const receivedId = generateTransferId();
const payment = { destination: 0, recipient: alice.address, token: "1:0", amount: 5n };
const outputs = [{ ...payment, claimMode: "automatic" } as const];
const action = { kind: "withdraw", outputs } as const;
const withdrawal = await publicClient.signAction(alice, 1, action, { transferId: receivedId });
await publicClient.waitForSettlement(await publicClient.submit(withdrawal));
const keysFile = join(devnet.temporaryDirectory, "api-keys.txt");
const addKey = ["add-api-key", "member", "--chains", "0", "--keys-file", keysFile];
const { api_key: apiKey } = (await devnet.runCommand(...addKey)) as { api_key: string };
const settings = `\n[gateway]\napi_keys_file = ${JSON.stringify(keysFile)}\n`;
await appendFile(join(devnet.directory, "nodes/gateway-0/node.toml"), settings);
await devnet.killNode("gateway-0");
const connection = { networkId: devnet.networkId, urls: devnet.urls.slice(0, 1) };
await waitUntil("the gateway has restarted", async () => {
  const response = await fetch(`${devnet.explorerUrl}summary.json`).catch(() => undefined);
  return response?.status === 401;
});

test("the SDK reads only its key's chain", async () => {
  await assert.rejects(Client.connect(connection), { code: "UNAUTHENTICATED" });
  const client = await Client.connect({ ...connection, apiKey });
  assert.equal((await client.getSignedBalances(0, [alice.address])).wallets.length, 1);
  await assert.rejects(client.getBalances(1, [alice.address]), { code: "ACCESS_DENIED" });
});

test("the explorer asks for a key, and then shows only that key's chain", async (context) => {
  const page = await openPage(context, "#/chain/0");
  await page.getByLabel("API key").fill(apiKey);
  await page.keyboard.press("Enter");
  const rules = findSection(page, "Authority and outflow limits");
  await waitForText(rules, "Token authority");
  assert.match((await readColumn(rules, 3)).join(), /^100\b/);
  await page.goto(`${devnet.explorerUrl}#/chain/1`);
  await waitForText(rules, "only for the data of chain 0");
  assert.equal(await rules.getByText("Token authority:").count(), 0);
});

test("a denial looks neither like an outage nor like a missing transfer", async (context) => {
  const page = await openPage(context);
  const enterKey = async (key: string) => {
    await page.getByLabel("API key").fill(key);
    await page.keyboard.press("Enter");
  };
  const checkText = async (expected: string) => {
    await waitForText(page, expected);
    const wrongText = /Not live|Trying again|No searched chain|mistyped|has no balance/;
    assert.equal(await page.getByText(wrongText).count(), 0);
  };
  await checkText("Access denied: the gateway needs an API key");
  await enterKey(`bwk_${"0".repeat(64)}`);
  await checkText("Access denied: the gateway does not accept this API key");
  await enterKey(apiKey);
  await checkText("Healthy chains");
  await submitSearch(page, receivedId);
  await checkText("This transfer may exist");
  await submitSearch(page, await generateAddress());
  await checkText("This wallet may exist");
  await submitSearch(page, alice.address);
  await checkText("Only the chains of your API key were searched");
  const history = findSection(page, "History on chain 0");
  await history.getByRole("row", { name: "received" }).getByRole("link").first().click();
  await checkText("only an API key for chain 1, its source, shows this transfer");
});

test("the deposit feed reads its chain with a key", async (context) => {
  const getPath = (name: string) => join(devnet.temporaryDirectory, name);
  await writeFile(getPath("wallets"), alice.address);
  await writeFile(getPath("key"), `${apiKey}\n`);
  const script = "../../../../sdk/typescript/dist/examples/deposit-feed.js";
  const feed = spawn(
    process.execPath,
    [
      ...[join(import.meta.dirname, script), "--url", ...connection.urls, "--chain", "0"],
      ...["--network", devnet.networkId, "--api-key-file", getPath("key")],
      ...["--wallets-file", getPath("wallets"), "--journal-file", getPath("journal")],
    ],
    { stdio: "inherit" },
  );
  const exited = once(feed, "exit");
  context.after(async () => {
    feed.kill("SIGKILL");
    await exited;
  });
  await waitUntil("the journal has the deposit", async () => {
    assert.equal(feed.exitCode, null);
    return (await readFile(getPath("journal"), "utf8").catch(() => "")).includes(receivedId);
  });
});
