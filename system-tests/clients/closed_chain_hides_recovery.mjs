// SDK-11, SDK-12: on a paused or closed chain, neither the deposit feed nor `stream` detects a recovery.
// They keep a void deposit and report nothing, because their check waits for the chain's latest
// committed epoch, which is never certified. With --pause the chain is paused instead of closed.
//
// The control has the same recovery, and leaves the chain open.

import { spawnSync } from "node:child_process";
import { existsSync, readFileSync, readdirSync, rmSync, writeFileSync } from "node:fs";
import { join } from "node:path";
import * as harness from "../harness/sdk.mjs";

const { getExecutable, sleep, temporaryDirectory: cwd } = harness;
const DETECTION_TIMEOUT_MS = 75_000;

function runCommand(...args) {
  const { status, stdout } = spawnSync(getExecutable(), ["--json", ...args.map(String)], {
    cwd,
    encoding: "utf8",
  });
  if (status !== 0) throw new Error(`${args.join(" ")} exited with code ${status}: ${stdout}`);
  return JSON.parse(stdout.trim().split("\n").at(-1));
}

function readAmounts() {
  const path = join(cwd, "deposits.jsonl");
  const lines = existsSync(path) ? readFileSync(path, "utf8").split("\n").slice(0, -1) : [];
  return lines.flatMap((line) => JSON.parse(line).deposits.map(({ amount }) => Number(amount)));
}

await harness.runScript(async () => {
  harness.addCleanup(() => spawnSync(getExecutable(), ["devnet", "down"], { cwd }));
  const { network, gateways } = runCommand("devnet", "up", "--chains", 2);
  const { address } = runCommand("keygen", "exchange.key", "--no-passphrase");
  const otherAddress = runCommand("keygen", "other.key", "--no-passphrase").address;
  writeFileSync(join(cwd, "wallets.txt"), address);
  const transfer = [
    "transfer",
    "--key",
    ".devnet/wallets/alice.key",
    "--chain",
    0,
    "--token",
    "DEV0",
  ];
  const payWallet = (recipient, amount) =>
    runCommand(...transfer, "--destination", 1, "--to", recipient, "--amount", `${amount}base`);
  const feedArguments = [
    join(harness.getSdkDirectory(), "examples/deposit-feed.js"),
    "--url",
    gateways[0],
  ];
  feedArguments.push(
    "--network",
    network,
    "--chain",
    "1",
    "--wallets-file",
    "wallets.txt",
    "--journal-file",
    "deposits.jsonl",
  );
  const feed = harness.startProcess(process.execPath, feedArguments, { cwd });

  payWallet(address, 1);
  runCommand("deploy", "backup", "--deployment", ".devnet", "--output-directory", "backup");
  for (let count = 0; count < 40; count++) payWallet(otherAddress, 1);
  const lostHeight = payWallet(address, 20).outputs[0].destination_height;
  const lostHash = runCommand("certificate", "--chain", 1, "--height", lostHeight).header_hash;
  await sleep(2000);
  if (readAmounts().join() !== "1,20") throw new Error(`the feed recorded ${readAmounts()}`);
  if (!harness.isControl)
    runCommand("operator", process.argv.includes("--pause") ? "pause-chain" : "close-chain", 1);

  runCommand("devnet", "down");
  const nodesDirectory = join(cwd, ".devnet/nodes");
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
  console.log(JSON.stringify(runCommand("operator", "accept-loss", "--public-key", publicKey)));

  const resumption = ["--from-height", String(lostHeight + 1), "--previous-hash", lostHash];
  const stream = harness.startProcess(
    getExecutable(),
    ["stream", "credits", "--chain", "1", ...resumption],
    { cwd },
  );
  const deadlineMs = Date.now() + DETECTION_TIMEOUT_MS;
  while (Date.now() < deadlineMs && (feed.exitCode === null || stream.exitCode === null))
    await sleep(200);
  const history = runCommand("history", "--chain", 1, address).entries.map(
    (entry) => entry.base_units,
  );
  return {
    holds: feed.exitCode === 1 && stream.exitCode === 3,
    expected: `the feed to exit with 1 (HISTORY_CHANGED) and stream with 3 within ${DETECTION_TIMEOUT_MS} ms`,
    got: `the exit codes ${feed.exitCode} and ${stream.exitCode}, with the journal's deposits ${readAmounts()} and the certified ones ${history}`,
  };
});
