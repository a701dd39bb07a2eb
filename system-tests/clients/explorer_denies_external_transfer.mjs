// The explorer says that no chain has a transfer that has settled, because its source runs other software.
//
// Searches skip such a chain without naming it, so they look complete. The recipient's page also says
// "None." for its unclaimed transfers while a certified exit waits. The control sends both from chain 1.

import { execFileSync } from "node:child_process";
import { join } from "node:path";
import * as harness from "../harness/sdk.mjs";

const [settledId, unclaimedId] = ["ab".repeat(16), "cd".repeat(16)];

await harness.runScript(async () => {
  const devnet = await harness.startDevnet(2);
  const runProgram = (suffix, ...args) =>
    execFileSync(harness.getExecutable() + suffix, args, { cwd: harness.temporaryDirectory });
  const request = runProgram("", "--json", "member", "request", "--ledger-hash", "0".repeat(64));
  await devnet.runCommand(
    "operator",
    "admit-chain",
    "member/request.toml",
    "--output-file",
    "a.bin",
  );
  const wallet = (await devnet.loadWallet("bob")).address;
  const transfer = [
    "transfer",
    "--key",
    devnet.getKeyFile("alice"),
    "--chain",
    "1",
    "--to",
    wallet,
  ];
  transfer.push("--token", "DEV1", "--amount", "1");
  if (harness.isControl) {
    await devnet.runCommand(...transfer, "--destination", "0", "--id", settledId);
    await devnet.runCommand(...transfer, "--destination", "0", "--id", unclaimedId, "--manual");
  } else {
    await devnet.runCommand(...transfer, "--destination", "2");
    const example = ["-example-chain", "--url", devnet.urls[0], "--network", devnet.networkId];
    example.push("--chain", "2", "--key-file", `member/keys/${JSON.parse(request).public_key}.key`);
    example.push("--data-directory", "example");
    for (let attempt = 0; attempt < 20; attempt++) {
      if (Number(runProgram(...example, "balance", "1:0")) > 0) break;
      await harness.sleep(500);
    }
    example.push(
      "withdraw",
      "--destination",
      "0",
      "--to",
      wallet,
      "--token",
      "1:0",
      "--base-units",
      "5",
    );
    for (const id of [settledId, unclaimedId])
      runProgram(...example, "--id", id, "--output-file", id);
    await devnet.runCommand("claim", settledId);
  }

  const modulePath = join(
    harness.getSdkDirectory(),
    "../../../node_modules/playwright-core/index.mjs",
  );
  const executablePath = process.env.CHROMIUM ?? "/usr/bin/chromium";
  const browser = await (await import(modulePath)).chromium.launch({ executablePath });
  harness.addCleanup(() => browser.close());
  async function readPage(route) {
    const page = await browser.newPage();
    await page.goto(`${devnet.urls[0]}/explorer/#/${route}`);
    await harness.sleep(3000);
    return (await page.innerText("main")).replace(/\s+/g, " ");
  }
  const text =
    (await readPage(`transfer/${settledId}`)) + (await readPage(`wallet/${wallet}?chain=0`));
  const falseStatements = [
    "No chain has a transfer with this id.",
    "Unclaimed transfers to this wallet on chain 0 None.",
  ].filter((statement) => text.includes(statement));
  return {
    holds: falseStatements.length === 0,
    expected: "both transfers, or a note that a chain was not searched",
    got: `the false statements ${JSON.stringify(falseStatements)}`,
  };
});
