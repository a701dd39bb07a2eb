// A gateway's self-signed certificate, verified from the network id.

import assert from "node:assert/strict";
import { spawn } from "node:child_process";
import { subscribe, unsubscribe } from "node:diagnostics_channel";
import { once } from "node:events";
import { appendFile, readFile, writeFile } from "node:fs/promises";
import { createServer as createHttpsServer } from "node:https";
import { type AddressInfo, connect, createServer } from "node:net";
import { join } from "node:path";
import { pipeline } from "node:stream";
import { after, test } from "node:test";
import { setImmediate } from "node:timers/promises";
import { startDevnet } from "@buttonwood/test-support/devnet";
import { waitUntil } from "@buttonwood/test-support/wait";
import { Code, ConnectError } from "@connectrpc/connect";
import { ed25519 } from "@noble/curves/ed25519.js";
import { hex } from "@scure/base";
import { BurstLimiter } from "../src/burst-limiter.js";
import { Caller } from "../src/caller.js";
import { ErrorSchema } from "../src/generated/buttonwood/v1/types_pb.js";
import { Client, Wallet } from "../src/index.js";
import { createNetworkFetch } from "../src/node.js";
import { buildStatement, Domain } from "../src/protocol/hashes.js";
import { registryEntryCoder, registryUpdateCoder } from "../src/protocol/schema.js";
import {
  buildWithdrawal,
  createProxyHandler,
  generateAddress,
  readAliceSecretKey,
  startServer,
} from "./support.js";

const devnet = await startDevnet(2);
after(devnet.stop);

const { networkId, directory, urls } = devnet;
const configPath = join(directory, "nodes/gateway-0/node.toml");
await appendFile(configPath, "\n[gateway]\nself_signed_tls = true\n");
await devnet.killNode("gateway-0");
const url = new URL(String(urls[0]).replace("http:", "https:"));

test("only a server of the pinned network is trusted, at its own address", async () => {
  const fetch = createNetworkFetch(networkId);
  const client = await Client.connect({ urls: [url.origin], networkId, fetch });
  const alice = await Wallet.fromSecretKey(await readAliceSecretKey(devnet));
  const action = buildWithdrawal(await generateAddress(), [1n]);
  const receipt = await client.submit(await client.signAction(alice, 0, action));
  assert.equal((await client.waitForSettlement(receipt)).length, 1);

  await assert.rejects(createNetworkFetch("07".repeat(32))(url.href), /the genesis is of network/);
  const proxy = createServer((socket) => {
    pipeline(socket, connect(Number(url.port), url.hostname), socket, () => socket.destroy());
  });
  await once(proxy.listen(0, "127.0.0.2").unref(), "listening");
  const proxyUrl = `https://127.0.0.2:${(proxy.address() as AddressInfo).port}`;
  await assert.rejects(fetch(proxyUrl), /is of the node at/);
});

test("the deposit feed follows a gateway with a self-signed certificate", async (context) => {
  const walletsFile = join(devnet.temporaryDirectory, "wallets.txt");
  const journalFile = join(devnet.temporaryDirectory, "deposits.jsonl");
  await writeFile(walletsFile, await generateAddress());
  await writeFile(journalFile, "");
  const feed = spawn(
    process.execPath,
    [
      ...[join(import.meta.dirname, "../dist/examples/deposit-feed.js"), "--url", url.origin],
      ...["--network", networkId, "--chain", "0"],
      ...["--wallets-file", walletsFile, "--journal-file", journalFile],
    ],
    { stdio: "inherit" },
  );
  context.after(() => feed.kill("SIGKILL"));
  const hasLine = async () => (await readFile(journalFile, "utf8")).includes("\n");
  await waitUntil("the genesis line", async () => feed.exitCode !== null || hasLine());
  assert.ok(await hasLine());
});

/** A gateway admits 1,000 connections for each client by default. */
const BURST_SIZE = 400;

test("concurrent calls share one certificate and stay within the connection limit", async (context) => {
  const client = await Client.connect({
    urls: [url.origin],
    networkId,
    fetch: createNetworkFetch(networkId),
  });
  // Otherwise the limiter's permits would expire if the gateway is slow.
  context.mock.timers.enable({ apis: ["setInterval"] });
  let connectionCount = 0;
  const countConnection = () => connectionCount++;
  subscribe("undici:client:beforeConnect", countConnection);
  context.after(() => unsubscribe("undici:client:beforeConnect", countConnection));
  const wallet = await generateAddress();
  await Promise.all(Array.from({ length: 1200 }, () => client.getBalance(0, wallet, "0:0")));
  assert.ok(connectionCount <= BURST_SIZE, `${connectionCount} connections`);
});

test("a burst of unanswered calls grows by one burst size each second", async (context) => {
  context.mock.timers.enable({ apis: ["setInterval"] });
  const limiter = new BurstLimiter();
  let sentCount = 0;
  const sendRequest = () => new Promise<never>(() => sentCount++);
  for (let index = 0; index < 3 * BURST_SIZE; index++) void limiter.runRequest(sendRequest);
  const burstCounts = [];
  for (const elapsedMs of [999, 1, 999, 1]) {
    for (let tick = 0; tick < elapsedMs; tick++) context.mock.timers.tick(1);
    await setImmediate();
    burstCounts.push(sentCount / BURST_SIZE);
  }
  assert.deepEqual(burstCounts, [1, 2, 2, 3]);
});

for (const kind of ["open streams", "unanswered calls"]) {
  test(`${kind} do not block another call`, async (context) => {
    const pendingCount = 600;
    const responses: { end: () => unknown }[] = [];
    const serverUrl = await startServer(context, (request, response) => {
      if (request.url === "/other") return void response.end("answer");
      responses.push(response);
      if (kind === "open streams") response.flushHeaders();
    });
    const fetch = createNetworkFetch(networkId);
    const fetchText = async (path: string) => (await fetch(`${serverUrl}/${path}`)).text();
    const pending = Promise.all(Array.from({ length: pendingCount }, () => fetchText("pending")));
    await waitUntil("all requests", () => Promise.resolve(responses.length === pendingCount));
    assert.equal(await fetchText("other"), "answer");
    for (const response of responses) response.end();
    await pending;
  });
}

test("connecting to another network fails for good", async () => {
  const otherId = "07".repeat(32);
  const options = { urls: [url.origin], networkId: otherId, fetch: createNetworkFetch(otherId) };
  await assert.rejects(Client.connect(options), { code: "WRONG_NETWORK", retriable: false });
});

test("an error from a server that has not proved its certificate is never final", async (context) => {
  const value = { code: "INSUFFICIENT_BALANCE", message: "forged", retriable: false };
  const handler = createProxyHandler(devnet, () => ({
    getTlsCertificate() {
      throw new ConnectError("forged", Code.Aborted, {}, [{ desc: ErrorSchema, value }]);
    },
  }));
  // A throwaway certificate and its key.
  const pem = await readFile(join(import.meta.dirname, "self-signed.pem"));
  const server = createHttpsServer({ cert: pem, key: pem }, handler);
  await once(server.listen(0, "127.0.0.1"), "listening");
  context.after(() => server.close());
  const controller = new AbortController();
  const caller = new Caller({
    urls: [`https://127.0.0.1:${(server.address() as AddressInfo).port}`],
    fetch: createNetworkFetch(networkId),
    onRetry: controller.abort.bind(controller),
  });
  const call = caller.call((service) => service.submitBatch({}), controller);
  await assert.rejects(call, { code: "UNAVAILABLE", retriable: true, message: /forged/ });
});

test("a client that knows of a rotation refuses a certificate under the retired key", async () => {
  const fetch = createNetworkFetch(networkId);
  const client = await Client.connect({ urls: [url.origin], networkId, fetch });
  await devnet.runCommand("operator", "rotate-key", "operator");
  await client.refreshRegistry();
  await client.refreshRegistry();

  // The gateway lacks this second rotation, as an impostor with the key that it retires would.
  const key = await readFile(join(directory, "operator/operator.key"), "utf8");
  const change = { kind: "rotateOperatorKey", key: ed25519.keygen().publicKey } as const;
  const update = { version: 2, change };
  const encodedUpdate = registryUpdateCoder.encode(update);
  const statement = buildStatement(Domain.registryUpdate, hex.decode(networkId), encodedUpdate);
  const signature = ed25519.sign(statement, hex.decode(key.trim()));
  const entry = registryEntryCoder.encode({ ...update, signature, retirement: undefined });
  client.registry.applyEntries([...client.registry.encodedEntries, entry]);
  await assert.rejects(fetch(url.href), /is not signed by the operator's current key/);
});
