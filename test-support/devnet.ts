// Starts a real devnet in a temporary directory, and runs the command line against it.

import { execFile, spawn } from "node:child_process";
import { once } from "node:events";
import { mkdtemp, readdir, readFile, rm } from "node:fs/promises";
import { tmpdir } from "node:os";
import { join, resolve } from "node:path";
import { createInterface } from "node:readline";
import { promisify } from "node:util";

export const REPOSITORY_DIRECTORY = resolve(import.meta.dirname, "..");
const TARGET_DIRECTORY = resolve(REPOSITORY_DIRECTORY, process.env.CARGO_TARGET_DIR ?? "target");
export const EXECUTABLE =
  process.env.BUTTONWOOD_EXECUTABLE ?? join(TARGET_DIRECTORY, "debug/buttonwood");

export const runProgram = promisify(execFile);

export interface Devnet {
  networkId: string;
  urls: string[];
  explorerUrl: string;
  directory: string;
  /** A scratch directory that `stop` removes. */
  temporaryDirectory: string;
  /** Runs `buttonwood --json` against this devnet, and returns its last line of output. */
  runCommand: (...args: string[]) => Promise<unknown>;
  /** Sends `signal` (SIGKILL) to a node such as `gateway-0`. The supervisor restarts a dead one. */
  killNode: (name: string, signal?: NodeJS.Signals) => Promise<void>;
  stop: () => Promise<void>;
}

async function listChildProcesses(pid: number): Promise<number[]> {
  const tasks = await readdir(`/proc/${pid}/task`);
  // A thread may exit after it is listed.
  const lists = await Promise.all(
    tasks.map((task) => readFile(`/proc/${pid}/task/${task}/children`, "utf8").catch(() => "")),
  );
  return lists.join(" ").split(" ").filter(Boolean).map(Number);
}

/** Needs `cargo build`. The nodes end with their supervisor, which is a child of this process. */
export async function startDevnet(chainCount: number, protocolVersion = 2): Promise<Devnet> {
  const temporaryDirectory = await mkdtemp(join(tmpdir(), "buttonwood-node-test-"));
  const directory = join(temporaryDirectory, "devnet");
  const globalArguments = ["--json", "--devnet", directory];
  const version = ["--protocol-version", String(protocolVersion)];
  const supervisor = spawn(
    EXECUTABLE,
    [
      ...globalArguments,
      "devnet",
      "up",
      "--foreground",
      "--chains",
      String(chainCount),
      ...version,
    ],
    { stdio: ["ignore", "pipe", "inherit"] },
  );
  await once(supervisor, "spawn");
  const exited = once(supervisor, "exit");
  const stopSupervisor = () => supervisor.kill("SIGINT");
  process.once("exit", stopSupervisor);
  async function stop(): Promise<void> {
    stopSupervisor();
    await exited;
    await rm(temporaryDirectory, { recursive: true });
  }
  async function runCommand(...args: string[]): Promise<unknown> {
    const options = { cwd: temporaryDirectory };
    const { stdout } = await runProgram(EXECUTABLE, [...globalArguments, ...args], options);
    return JSON.parse(stdout.trim().split("\n").at(-1) ?? "");
  }
  async function killNode(name: string, signal: NodeJS.Signals = "SIGKILL"): Promise<void> {
    for (const pid of await listChildProcesses(Number(supervisor.pid))) {
      const commandLine = await readFile(`/proc/${pid}/cmdline`, "utf8").catch(() => "");
      if (!commandLine.includes(`/${name}/`)) continue;
      process.kill(pid, signal);
      return;
    }
    throw new Error(`node ${name} is not running`);
  }
  let line = "{}";
  for await (line of createInterface(supervisor.stdout)) break;
  const { network, gateways, explorer } = JSON.parse(line) as {
    network?: string;
    gateways: string[];
    explorer: string;
  };
  if (network === undefined) {
    await stop();
    throw new Error(`the devnet did not start: ${line}`);
  }
  return {
    networkId: network,
    urls: gateways,
    explorerUrl: explorer,
    directory,
    temporaryDirectory,
    runCommand,
    killNode,
    stop,
  };
}
