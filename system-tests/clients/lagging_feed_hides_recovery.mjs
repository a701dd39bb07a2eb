// SDK-12: of two feeds on one journal, one that lags behind a recovery's cut overwrites the other's complete
// line and its hash. No feed then throws HISTORY_CHANGED, so a reader keeps the void deposit.
//
// The lagging feed gets SIGSTOP before the backup. The control kills it instead.

import { spawnSync } from "node:child_process";
import { once } from "node:events";
import { existsSync, readFileSync, readdirSync, rmSync, writeFileSync } from "node:fs";
import { join } from "node:path";
import {
  addCleanup,
  getExecutable,
  getSdkDirectory,
  isControl,
  runScript,
  sleep,
  startProcess,
  temporaryDirectory,
} from "../harness/sdk.mjs";

function runCommand(...args) {
  const { status, stdout } = spawnSync(getExecutable(), ["--json", ...args], {
    cwd: temporaryDirectory,
    encoding: "utf8",
  });
  if (status !== 0) throw new Error(`${args.join(" ")} exited with code ${status}: ${stdout}`);
  return JSON.parse(stdout.trim().split("\n").at(-1));
}

function readAmounts() {
  const path = join(temporaryDirectory, "deposits.jsonl");
  const lines = existsSync(path) ? readFileSync(path, "utf8").split("\n").slice(0, -1) : [];
  return lines.flatMap((line) => JSON.parse(line).deposits.map(({ amount }) => Number(amount)));
}

await runScript(async () => {
  addCleanup(() => spawnSync(getExecutable(), ["devnet", "down"], { cwd: temporaryDirectory }));
  const { network, gateways } = runCommand("devnet", "up", "--chains", "1");
  const { address } = runCommand("keygen", "exchange.key", "--no-passphrase");
  const otherAddress = runCommand("keygen", "other.key", "--no-passphrase").address;
  writeFileSync(join(temporaryDirectory, "wallets.txt"), address);
  const payWallet = (recipient, amount) =>
    runCommand(
      "transfer",
      "--key",
      ".devnet/wallets/alice.key",
      "--chain",
      "0",
      "--to",
      recipient,
      "--token",
      "DEV0",
      "--amount",
      `${amount}base`,
    );

  function startFeed() {
    const args = [
      "--url",
      gateways[0],
      "--network",
      network,
      "--chain",
      "0",
      "--wallets-file",
      "wallets.txt",
      "--journal-file",
      "deposits.jsonl",
    ];
    return startProcess(
      process.execPath,
      [join(getSdkDirectory(), "examples/deposit-feed.js"), ...args],
      { cwd: temporaryDirectory },
    );
  }

  /** Runs a feed until its journal has `amount`. Returns whether it got there without exiting. */
  async function runFeed(amount, feed = startFeed()) {
    const exited = once(feed, "exit");
    for (
      let count = 0;
      count < 150 && feed.exitCode === null && !readAmounts().includes(amount);
      count++
    )
      await sleep(100);
    feed.kill();
    await exited;
    return readAmounts().includes(amount);
  }

  payWallet(address, 1);
  const pausedFeed = startFeed();
  for (let count = 0; count < 150 && !readAmounts().includes(1); count++) await sleep(100);
  if (!readAmounts().includes(1)) throw new Error("the feed did not record the first deposit");
  pausedFeed.kill(isControl ? "SIGKILL" : "SIGSTOP");
  // The restart closes its connection, which would otherwise buffer the later epochs.
  runCommand("devnet", "down");
  runCommand("devnet", "up");
  runCommand("deploy", "backup", "--deployment", ".devnet", "--output-directory", "backup");
  for (let count = 0; count < 20; count++) payWallet(otherAddress, 1);
  const lostHeight = payWallet(address, 20).height;
  if (!(await runFeed(20))) throw new Error("the feed did not record the deposit after the cut");

  runCommand("devnet", "down");
  const nodesDirectory = join(temporaryDirectory, ".devnet/nodes");
  for (const name of readdirSync(nodesDirectory))
    rmSync(join(nodesDirectory, name, "data"), { recursive: true, force: true });
  const publicKey = runCommand("add-key", "aggregator", "--key-file", "next.key").public_key;
  runCommand(
    "host",
    "restore",
    "backup",
    "--bundle",
    ".devnet",
    "--data-directory",
    ".devnet/nodes",
  );
  runCommand("devnet", "up");
  runCommand("operator", "accept-loss", "--public-key", publicKey);

  payWallet(address, 30000);
  if (!isControl) {
    pausedFeed.kill("SIGCONT");
    await runFeed(30000, pausedFeed);
  }
  while (payWallet(otherAddress, 1).height < lostHeight);
  payWallet(address, 4000);
  const hasContinued = await runFeed(4000);
  return {
    holds: !hasContinued && readAmounts().join() === "1,20",
    expected: "the deposits 1,20 to stay in the journal, and the next start to stop",
    got: `the deposits ${readAmounts()}, and it ${hasContinued ? "continued" : "stopped"}`,
  };
});
