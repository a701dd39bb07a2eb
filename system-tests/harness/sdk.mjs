// The harness of the TypeScript SDK's cases: a devnet in a temporary directory, the TypeScript SDK and the verdict.

import { execFile, execFileSync, spawn } from "node:child_process";
import { once } from "node:events";
import {
  appendFileSync,
  existsSync,
  mkdtempSync,
  readFileSync,
  readdirSync,
  rmSync,
} from "node:fs";
import { tmpdir } from "node:os";
import { join, resolve } from "node:path";
import { createInterface } from "node:readline";
import { setTimeout as sleep } from "node:timers/promises";
import { pathToFileURL } from "node:url";
import { promisify } from "node:util";

export { sleep };
export const isControl = process.argv.includes("--control");
export const temporaryDirectory = mkdtempSync(join(tmpdir(), "buttonwood-sdk-"));
const cleanupActions = [];

function getDirectory(variable) {
  if (!process.env[variable]) throw new Error(`${variable} is not set`);
  return resolve(process.env[variable]);
}

export function addCleanup(action) {
  cleanupActions.push(action);
}

/** Returns the directory of the compiled SDK. It builds a temporary clone if the checkout has none. */
let sdkDirectory;
export function getSdkDirectory() {
  if (sdkDirectory) return sdkDirectory;
  let checkout = getDirectory("BUTTONWOOD_CHECKOUT");
  if (!existsSync(join(checkout, "sdk/typescript/dist/src/index.js"))) {
    const clone = join(temporaryDirectory, "checkout");
    execFileSync("git", ["clone", "-q", checkout, clone]);
    execFileSync("sh", ["-c", "npm ci && npm run build --workspace sdk/typescript"], {
      cwd: clone,
      stdio: "ignore",
    });
    checkout = clone;
  }
  return (sdkDirectory = join(checkout, "sdk/typescript/dist"));
}

export function importSdk(module = "index") {
  return import(pathToFileURL(join(getSdkDirectory(), `src/${module}.js`)));
}

/** Builds an example of the Rust SDK, and returns its executable. `--workspace` reuses the tests' build. */
export function buildRustExample(name) {
  const cwd = getDirectory("BUTTONWOOD_CHECKOUT");
  // The case's network namespace has no route, so scripts/test-system fetches the dependencies.
  execFileSync("cargo", ["build", "--quiet", "--frozen", "--workspace", "--example", name], {
    cwd,
  });
  return resolve(cwd, process.env.CARGO_TARGET_DIR ?? "target", "debug/examples", name);
}

export function getExecutable() {
  return join(getDirectory("BUTTONWOOD_BINARY_DIRECTORY"), "buttonwood");
}

/** Starts a child process that is killed before the script exits. */
export function startProcess(program, args, options = {}) {
  const child = spawn(program, args, { stdio: ["pipe", "pipe", "inherit"], ...options });
  addCleanup(() => child.kill("SIGKILL"));
  return child;
}

export async function startDevnet(chainCount) {
  const directory = join(temporaryDirectory, "devnet");
  const globalArguments = ["--json", "--devnet", directory];
  const upArguments = [
    ...globalArguments,
    "devnet",
    "up",
    "--foreground",
    "--chains",
    String(chainCount),
  ];
  const supervisor = spawn(getExecutable(), upArguments, { stdio: ["ignore", "pipe", "ignore"] });
  const exited = once(supervisor, "exit");
  addCleanup(() => (supervisor.kill("SIGINT"), exited));
  const [line] = await Promise.race([once(createInterface(supervisor.stdout), "line"), exited]);
  const { network, gateways } = JSON.parse(line) ?? {};
  if (!network) throw new Error(`the devnet did not start: ${line}`);

  function findNodePid(name) {
    const readText = (path) => {
      try {
        return readFileSync(path, "utf8");
      } catch {
        return "";
      }
    };
    const taskDirectory = `/proc/${supervisor.pid}/task`;
    const pids = readdirSync(taskDirectory).flatMap((task) =>
      readText(`${taskDirectory}/${task}/children`).split(" "),
    );
    const pid = pids.find((pid) => pid && readText(`/proc/${pid}/cmdline`).includes(`/${name}/`));
    return pid && Number(pid);
  }

  return {
    networkId: network,
    urls: gateways,
    directory,
    findNodePid,
    signalNode(name, signal) {
      const pid = findNodePid(name);
      if (!pid) throw new Error(`node ${name} is not running`);
      process.kill(pid, signal);
    },
    /** Restarts gateway-1 with the self-signed TLS that a deployment has by default, and returns its URL. */
    async enableTls() {
      appendFileSync(
        join(directory, "nodes/gateway-1/node.toml"),
        "\n[gateway]\nself_signed_tls = true\n",
      );
      this.signalNode("gateway-1", "SIGKILL");
      await sleep(2000);
      return gateways[1].replace("http:", "https:");
    },
    getKeyFile: (name) => join(directory, `wallets/${name}.key`),
    async loadWallet(name) {
      const { Wallet } = await importSdk();
      return Wallet.fromSecretKey(readFileSync(this.getKeyFile(name), "utf8"));
    },
    readNodeSetting(name, key) {
      const text = readFileSync(join(directory, `nodes/${name}/node.toml`), "utf8");
      return new RegExp(`^${key} = "(.*)"`, "m").exec(text)[1];
    },
    async runCommand(...args) {
      const options = { cwd: temporaryDirectory, maxBuffer: 2 ** 28 };
      const { stdout } = await promisify(execFile)(
        getExecutable(),
        [...globalArguments, ...args],
        options,
      );
      return JSON.parse(stdout.trim().split("\n").at(-1));
    },
  };
}

/** Makes one Connect call with JSON, and returns the parsed response or error. */
export async function callJson(url, method, request) {
  const response = await fetch(`${url}/buttonwood.v1.Buttonwood/${method}`, {
    method: "POST",
    headers: { "content-type": "application/json" },
    body: JSON.stringify(request),
  });
  return response.json();
}

export async function collectItems(iterator) {
  const items = [];
  for await (const item of iterator) items.push(item);
  return items;
}

/** `runCheck` returns `{ holds, expected, got }`. Exits 0 if it holds, 1 if not, and 2 on an exception. */
export async function runScript(runCheck) {
  let exitCode, lastLine;
  try {
    const { holds, expected, got } = await runCheck();
    [exitCode, lastLine] = [
      holds ? 0 : 1,
      `${holds ? "HOLDS" : "BUG"}: expected ${expected}; got ${got}`,
    ];
  } catch (error) {
    console.error(error);
    [exitCode, lastLine] = [2, `HARNESS FAILED: ${error.message}`];
  }
  for (const action of cleanupActions.reverse()) await action();
  rmSync(temporaryDirectory, { recursive: true, force: true, maxRetries: 5 });
  console.log(lastLine);
  process.exit(exitCode);
}
