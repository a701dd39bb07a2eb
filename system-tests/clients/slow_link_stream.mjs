#!/usr/bin/env node
// A chain is credited one burst of 100,000 exits. The deposit feed then catches up over a link of
// 2 Mbit/s. One page takes longer than the 21 s of an attempt, so the feed downloads its start for ever.
// The control has a link of 8 Mbit/s.

import { once } from "node:events";
import { existsSync, readFileSync, writeFileSync } from "node:fs";
import { connect, createServer } from "node:net";
import { join } from "node:path";
import {
  getSdkDirectory,
  importSdk,
  isControl,
  runScript,
  sleep,
  startDevnet,
  startProcess,
  temporaryDirectory,
} from "../harness/sdk.mjs";

const BYTES_PER_SECOND = isControl ? 1_000_000 : 250_000;
const CHUNK_BYTES = 16_384;
const TIMEOUT_MS = 130_000;
let forwardedBytes = 0;

async function startThrottledProxy(url) {
  let linkFreeAtMs = 0;
  const server = createServer({ noDelay: true }, async (socket) => {
    const upstream = connect(new URL(url).port, "127.0.0.1");
    socket
      .on("error", () => undefined)
      .on("close", () => upstream.destroy())
      .pipe(upstream);
    try {
      for await (const data of upstream) {
        for (let offset = 0; offset < data.length && !socket.destroyed; offset += CHUNK_BYTES) {
          const chunk = data.subarray(offset, offset + CHUNK_BYTES);
          linkFreeAtMs =
            Math.max(linkFreeAtMs, Date.now() - 20) + (1000 * chunk.length) / BYTES_PER_SECOND;
          await sleep(Math.max(0, linkFreeAtMs - Date.now()));
          socket.write(chunk);
          forwardedBytes += chunk.length;
        }
      }
      socket.end();
    } catch {
      socket.destroy();
    }
  });
  await once(server.listen(0, "127.0.0.1"), "listening");
  return `http://127.0.0.1:${server.address().port}`;
}

await runScript(async () => {
  const { Client } = await importSdk();
  const devnet = await startDevnet(2);
  const client = await Client.connect(devnet);
  const [alice, bob] = [await devnet.loadWallet("alice"), await devnet.loadWallet("bob")];
  const signWithdrawal = (recipient, length) => {
    const output = { destination: 1, recipient, token: "0:0", amount: 1n, claimMode: "automatic" };
    return client.signAction(alice, 0, {
      kind: "withdraw",
      outputs: Array.from({ length }, () => output),
    });
  };
  const burst = await Promise.all(
    Array.from({ length: 100 }, () => signWithdrawal(alice.address, 1000)),
  );
  const { encodeSignedOperation } = await importSdk();
  const operations = burst.map((signed) => ({ encoded: encodeSignedOperation(signed) }));
  const submitOperations = (operations) =>
    client.callUnverified((service) => service.submitBatch({ operations, encodedOnly: true }));
  await Promise.all([operations.slice(0, 50), operations.slice(50)].map(submitOperations));
  await sleep(3000);
  const deposit = await signWithdrawal(bob.address, 1);
  await client.waitForSettlement(await client.submit(deposit));

  const [walletsFile, journalFile] = ["wallets.txt", "deposits.jsonl"].map((name) =>
    join(temporaryDirectory, name),
  );
  writeFileSync(walletsFile, `${bob.address}\n`);
  const feedArguments = [
    "--url",
    await startThrottledProxy(devnet.urls[0]),
    "--network",
    devnet.networkId,
    "--chain",
    "1",
  ];
  feedArguments.push("--wallets-file", walletsFile, "--journal-file", journalFile);
  startProcess(process.execPath, [
    join(getSdkDirectory(), "examples/deposit-feed.js"),
    ...feedArguments,
  ]);
  const hasDeposit = () =>
    existsSync(journalFile) &&
    readFileSync(journalFile, "utf8").includes(deposit.operation.transferId);
  const startedAtMs = Date.now();
  while (!hasDeposit() && Date.now() - startedAtMs < TIMEOUT_MS) await sleep(500);
  return {
    holds: hasDeposit(),
    expected: "the deposit that follows about 11 MB of credits in the journal",
    got: `${hasDeposit() ? "it" : "no such deposit"} after ${Date.now() - startedAtMs} ms and ${(forwardedBytes / 1e6).toFixed(1)} MB`,
  };
});
