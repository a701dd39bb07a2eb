// SDK-12: a feed whose last journal line has no hash never resumes on a closed or paused chain, so it omits
// certified deposits. The genesis line has none, and nor has any line of release 0.2.0. The chain's replicas run.
//
// The control closes the chain too, but starts with a new journal.

import { once } from "node:events";
import { existsSync, readFileSync, rmSync, writeFileSync } from "node:fs";
import { join } from "node:path";
import * as harness from "../harness/sdk.mjs";

const { sleep, temporaryDirectory: cwd } = harness;
const journalPath = join(cwd, "deposits.jsonl");
const readJournal = () => (existsSync(journalPath) ? readFileSync(journalPath, "utf8") : "");

await harness.runScript(async () => {
  const devnet = await harness.startDevnet(2);
  const { address } = await devnet.runCommand("keygen", "exchange.key", "--no-passphrase");
  writeFileSync(join(cwd, "wallets.txt"), address);
  const args = [
    join(harness.getSdkDirectory(), "examples/deposit-feed.js"),
    "--url",
    devnet.urls[0],
  ];
  args.push(
    "--network",
    devnet.networkId,
    "--chain",
    "1",
    "--wallets-file",
    "wallets.txt",
    "--journal-file",
    journalPath,
  );
  async function runFeed(expectedText) {
    const feed = harness.startProcess(process.execPath, args, { cwd });
    const exited = once(feed, "exit");
    for (
      let count = 0;
      count < 750 && feed.exitCode === null && !readJournal().includes(expectedText);
      count++
    )
      await sleep(100);
    feed.kill("SIGKILL");
    await exited;
    return readJournal().includes(expectedText);
  }
  if (!(await runFeed("\n"))) throw new Error("the feed wrote no genesis line");
  const payment = ["--to", address, "--token", "DEV0", "--amount", "777base"];
  await devnet.runCommand(
    "transfer",
    "--key",
    devnet.getKeyFile("alice"),
    "--chain",
    "0",
    "--destination",
    "1",
    ...payment,
  );
  await devnet.runCommand("operator", "close-chain", "1");
  await sleep(5000);
  if (harness.isControl) rmSync(journalPath);
  const holds = await runFeed('"777"');
  return {
    holds,
    expected: "the certified deposit within 75 s",
    got: holds ? "it" : "only the genesis line",
  };
});
