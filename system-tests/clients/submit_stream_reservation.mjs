#!/usr/bin/env node
// 64 programs with the Rust SDK share one client address, and each makes one transfer a second. Each
// open SubmitStream counts as 4 MiB of that address's 256 MiB, so the gateway refuses every call with a
// body from the address. The control has 63 programs.
//
// A TCP forwarder that connects from 127.0.0.2 stands for the client's machine or NAT address, because a
// gateway treats each connection from 127.0.0.1 as a client of its own.

import { execFile } from "node:child_process";
import { once } from "node:events";
import { connect, createServer } from "node:net";
import { createInterface } from "node:readline";
import { promisify } from "node:util";
import {
  buildRustExample,
  getExecutable,
  isControl,
  runScript,
  sleep,
  startDevnet,
  startProcess,
} from "../harness/sdk.mjs";

const WORKER_COUNT = Number(process.env.WORKER_COUNT ?? (isControl ? 63 : 64));
const TIMEOUT_SECONDS = "20";

async function startForwarder(url) {
  const server = createServer({ noDelay: true }, (socket) => {
    const upstream = connect({
      host: "127.0.0.1",
      port: new URL(url).port,
      localAddress: "127.0.0.2",
      noDelay: true,
    });
    socket.on("error", () => upstream.destroy()).pipe(upstream);
    upstream.on("error", () => socket.destroy()).pipe(socket);
  });
  await once(server.listen(0, "127.0.0.1"), "listening");
  return `http://127.0.0.1:${server.address().port}`;
}

await runScript(async () => {
  const program = buildRustExample("submit_worker");
  const devnet = await startDevnet(2);
  const urls = await Promise.all(devnet.urls.map(startForwarder));
  async function startWorker() {
    const child = startProcess(program, [devnet.getKeyFile("alice"), TIMEOUT_SECONDS, ...urls]);
    const lines = createInterface(child.stdout);
    await once(lines, "line");
    return async () => (child.stdin.write("\n"), (await once(lines, "line"))[0]);
  }
  const [startExtraTransfers, ...workers] = await Promise.all(
    Array.from({ length: WORKER_COUNT + 1 }, startWorker),
  );
  for (const startTransfers of workers) {
    const line = await startTransfers();
    if (line !== "transfer ok") throw new Error(line);
  }
  await sleep(2000);

  const { address } = await devnet.runCommand("address", devnet.getKeyFile("bob"));
  const options = [
    "--json",
    "--timeout-seconds",
    TIMEOUT_SECONDS,
    ...urls.flatMap((url) => ["--url", url]),
  ];
  const read = await promisify(execFile)(getExecutable(), [
    ...options,
    "balance",
    "--chain",
    "0",
    address,
  ]).catch((error) => error);
  console.log(`balance: exit ${read.code ?? 0}: ${read.stdout.trim()}`);
  const extraLine = await startExtraTransfers();
  console.log(`one more program: ${extraLine}`);
  return {
    holds: !read.code && extraLine === "transfer ok",
    expected: `a balance read and one more program's transfer to succeed beside ${WORKER_COUNT} transfers a second`,
    got: `exit ${read.code ?? 0} from balance, and "${extraLine}"`,
  };
});
