// A client that has read a registry change must adopt the registry of a recovery that has lost that change.
// It used to reject every response with a retriable error. With --rotation that change is a new operator key.
//
// The control makes no registry change after the copy of `deployment`.

import { execFileSync, spawnSync } from "node:child_process";
import { cpSync, renameSync, rmSync } from "node:fs";
import { basename, join } from "node:path";
import {
  addCleanup,
  getExecutable,
  importSdk,
  isControl,
  runScript,
  temporaryDirectory,
} from "../harness/sdk.mjs";

const MAX_INVALID_RESPONSES = 10;
const LOST_CHANGE = process.argv.includes("--rotation")
  ? ["rotate-key", "operator"]
  : ["set-quota", "0", "--exits-per-second", "5000"];

function runCommand(...args) {
  const options = { cwd: temporaryDirectory, encoding: "utf8", stdio: "pipe" };
  const stdout = execFileSync(getExecutable(), ["--json", ...args], options);
  return JSON.parse(stdout.trim().split("\n").at(-1));
}

await runScript(async () => {
  const { Client } = await importSdk();
  addCleanup(() => spawnSync(getExecutable(), ["devnet", "down"], { cwd: temporaryDirectory }));
  const { network: networkId, gateways: urls } = runCommand("devnet", "up", "--chains", "1");
  runCommand("deploy", "backup", "--deployment", ".devnet", "--output-directory", "backup");
  const [deployment, copy] = [".devnet", "copy"].map((name) => join(temporaryDirectory, name));
  const filter = (path) => !/^data$|\.(sock|lock)$/.test(basename(path));
  cpSync(deployment, copy, { recursive: true, filter });
  if (!isControl) runCommand("operator", ...LOST_CHANGE);

  const controller = new AbortController();
  let invalidCount = 0;
  const onRetry = (error) => {
    if (error.code === "INVALID_RESPONSE" && ++invalidCount === MAX_INVALID_RESPONSES)
      controller.abort(error);
  };
  const client = await Client.connect({ urls, networkId, onRetry });
  while (!isControl && client.registry.version === 0) await client.refreshRegistry();

  runCommand("devnet", "down");
  rmSync(deployment, { recursive: true });
  renameSync(copy, deployment);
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
  const newClient = await Client.connect({ urls, networkId });
  while (!newClient.registry.hasRetiredAggregatorKey) await newClient.refreshRegistry();

  const expected = "the recovered registry or HISTORY_CHANGED";
  try {
    while (!client.registry.hasRetiredAggregatorKey)
      await client.refreshRegistry({ signal: controller.signal });
    return { holds: true, expected, got: "the recovered registry" };
  } catch (error) {
    return { holds: error.code === "HISTORY_CHANGED", expected, got: error.message };
  }
});
