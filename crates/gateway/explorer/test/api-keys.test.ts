// A chain's page and the TypeScript SDK, against a gateway with an `api_keys_file`.

import assert from "node:assert/strict";
import { appendFile } from "node:fs/promises";
import { join } from "node:path";
import { after, test } from "node:test";
import { Client } from "@buttonwood/sdk";
import { launchBrowser } from "@buttonwood/test-support/browser";
import { startDevnet } from "@buttonwood/test-support/devnet";
import { waitUntil } from "@buttonwood/test-support/wait";
import { createPageOpener, findSection, readColumn, waitForText } from "./pages.js";
import { connectAlice } from "./traffic.js";

const devnet = await startDevnet(2);
const browser = await launchBrowser();
const openPage = createPageOpener(browser, devnet);
const { alice } = await connectAlice(devnet);
after(async () => {
  await browser.close();
  await devnet.stop();
});

const limit = ["--capacity", "100", "--refill-per-second", "2"];
await devnet.runCommand("operator", "set-outflow-limit", "0", "0:0", ...limit);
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
