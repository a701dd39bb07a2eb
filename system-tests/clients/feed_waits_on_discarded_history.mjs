// SDK-11, SDK-12: a feed that starts after a recovery does not detect its discarded history until the new
// history reaches its cursor. Until then it reports nothing, keeps a void deposit and omits certified ones.
//
// The control has the recovery, but the feed stops before the backup, so its cursor is within the cut.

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

  let feedExitCode;
  /** Runs the feed until its journal has `amount`. Returns whether it got there without exiting. */
  async function runFeed(amount) {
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
    const feed = startProcess(
      process.execPath,
      [join(getSdkDirectory(), "examples/deposit-feed.js"), ...args],
      { cwd: temporaryDirectory },
    );
    const exited = once(feed, "exit");
    for (
      let count = 0;
      count < 300 && feed.exitCode === null && !readAmounts().includes(amount);
      count++
    )
      await sleep(100);
    feedExitCode = feed.exitCode;
    feed.kill();
    await exited;
    return readAmounts().includes(amount);
  }

  payWallet(address, 1);
  if (!(await runFeed(1))) throw new Error("the feed did not record the first deposit");
  runCommand("deploy", "backup", "--deployment", ".devnet", "--output-directory", "backup");
  for (let count = 0; count < 60; count++) payWallet(otherAddress, 1);
  const lostHeight = payWallet(address, 20).height;
  if (!isControl && !(await runFeed(20)))
    throw new Error("the feed did not record the deposit after the cut");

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

  payWallet(address, 300);
  await runFeed(300);
  const { height } = payWallet(otherAddress, 1);
  return {
    holds: (feedExitCode === 1 && !isControl) || readAmounts().join() === "1,300",
    expected: "HISTORY_CHANGED or the deposits 1,300 within 30 s",
    got: `the deposits ${readAmounts()} and exit code ${feedExitCode}, at height ${height} of formerly ${lostHeight}`,
  };
});
