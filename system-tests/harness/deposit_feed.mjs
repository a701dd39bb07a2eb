// The SDK's example deposit feed on a devnet that a case can recover from the directory `backup`.

import { spawnSync } from "node:child_process";
import { once } from "node:events";
import { existsSync, readFileSync, readdirSync, rmSync, writeFileSync } from "node:fs";
import { join } from "node:path";
import {
  addCleanup,
  getExecutable,
  getSdkDirectory,
  sleep,
  startProcess,
  temporaryDirectory as cwd,
} from "./sdk.mjs";

const JOURNAL_FILE = "deposits.jsonl";

/** Returns the last line of JSON, and throws unless the command exits with 0. */
export function runCommand(...args) {
  const options = { cwd, encoding: "utf8" };
  const { status, stdout } = spawnSync(getExecutable(), ["--json", ...args.map(String)], options);
  if (status !== 0) throw new Error(`${args.join(" ")} exited with code ${status}: ${stdout}`);
  return JSON.parse(stdout.trim().split("\n").at(-1));
}

/** Deletes every node's data, and follows docs/recovery.md. */
export function recoverDevnet() {
  runCommand("devnet", "down");
  const nodesDirectory = join(cwd, ".devnet/nodes");
  for (const name of readdirSync(nodesDirectory))
    rmSync(join(nodesDirectory, name, "data"), { recursive: true, force: true });
  const publicKey = runCommand("add-key", "aggregator", "--key-file", "next.key").public_key;
  runCommand("host", "restore", "backup", "--bundle=.devnet", "--data-directory=.devnet/nodes");
  runCommand("devnet", "up");
  return runCommand("operator", "accept-loss", "--public-key", publicKey);
}

/** Returns the amount of each deposit in the feed's journal. */
export function readAmounts() {
  const path = join(cwd, JOURNAL_FILE);
  const lines = existsSync(path) ? readFileSync(path, "utf8").split("\n").slice(0, -1) : [];
  return lines.flatMap((line) => JSON.parse(line).deposits.map(({ amount }) => Number(amount)));
}

/** Starts the chains 0 to `chain`. The feed watches `address` on `chain`, and not `otherAddress`. */
export function startExchangeDevnet(chain) {
  addCleanup(() => spawnSync(getExecutable(), ["devnet", "down"], { cwd }));
  const { network, gateways } = runCommand("devnet", "up", "--chains", chain + 1);
  const { address } = runCommand("keygen", "exchange.key", "--no-passphrase");
  const otherAddress = runCommand("keygen", "other.key", "--no-passphrase").address;
  writeFileSync(join(cwd, "wallets.txt"), address);

  /** Pays base units from Alice on chain 0 to `recipient` on `chain`. */
  function payWallet(recipient, amount) {
    const payer = ["--key=.devnet/wallets/alice.key", "--chain=0", "--token=DEV0"];
    const destination = chain === 0 ? [] : [`--destination=${chain}`];
    return runCommand(
      "transfer",
      ...payer,
      ...destination,
      "--to",
      recipient,
      `--amount=${amount}base`,
    );
  }

  function startFeed() {
    const script = join(getSdkDirectory(), "examples/deposit-feed.js");
    const target = ["--url", gateways[0], "--network", network, "--chain", String(chain)];
    const files = ["--wallets-file", "wallets.txt", "--journal-file", JOURNAL_FILE];
    return startProcess(process.execPath, [script, ...target, ...files], { cwd });
  }

  return { address, otherAddress, payWallet, startFeed };
}

/** Stops `feed` once its journal has `amount`, or after `timeoutMs`. Returns whether the journal has it. */
export async function runFeed(feed, amount, timeoutMs = 15_000) {
  const exited = once(feed, "exit");
  for (let waitedMs = 0; waitedMs < timeoutMs; waitedMs += 100) {
    if (feed.exitCode !== null || readAmounts().includes(amount)) break;
    await sleep(100);
  }
  feed.kill();
  await exited;
  return readAmounts().includes(amount);
}
