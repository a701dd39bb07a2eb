// Kills the example deposit feed under load, and compares its journal with what was paid.

import assert from "node:assert/strict";
import { spawn } from "node:child_process";
import { once } from "node:events";
import { appendFile, readFile, writeFile } from "node:fs/promises";
import { join } from "node:path";
import { after, test } from "node:test";
import { runProgram, startDevnet } from "@buttonwood/test-support/devnet";
import { waitUntil } from "@buttonwood/test-support/wait";
import { ed25519 } from "@noble/curves/ed25519.js";
import { hex } from "@scure/base";
import { type Action, Client, type OperationReceipt, Wallet } from "../src/index.js";
import { buildStatement, Domain } from "../src/protocol/hashes.js";
import { registryEntryCoder, registryUpdateCoder } from "../src/protocol/schema.js";
import {
  buildWithdrawal,
  createProxyHandler,
  generateAddress,
  readAliceSecretKey,
  requireReceipts,
  startServer,
} from "./support.js";

const KILL_COUNT = 8;
const ACTIONS_PER_KIND = 20;
const FEED_SCRIPT = join(import.meta.dirname, "../dist/examples/deposit-feed.js");

type JournalDeposit = Record<"id" | "kind" | "recipient" | "token" | "amount", string> & {
  transferId?: string;
};

const devnet = await startDevnet(2);
after(devnet.stop);
const client = await Client.connect(devnet);
const alice = await Wallet.fromSecretKey(await readAliceSecretKey(devnet));
const walletsFile = join(devnet.temporaryDirectory, "wallets.txt");
const journalFile = join(devnet.temporaryDirectory, "deposits.jsonl");

function listFeedArguments(chain: number, urls = devnet.urls): string[] {
  return [
    ...[FEED_SCRIPT, "--network", devnet.networkId, "--chain", String(chain)],
    ...urls.flatMap((url) => ["--url", url]),
    ...["--wallets-file", walletsFile, "--journal-file", journalFile],
  ];
}

async function readCompleteLines(): Promise<string[]> {
  return (await readFile(journalFile, "utf8")).split("\n").slice(0, -1);
}

async function readDeposits(): Promise<JournalDeposit[]> {
  const lines = await readCompleteLines();
  return lines.flatMap((line) => (JSON.parse(line) as { deposits: JournalDeposit[] }).deposits);
}

/** Runs the feed until `isDone`, and then sends it SIGKILL. */
async function runFeedUntil(description: string, isDone: () => Promise<boolean>): Promise<void> {
  const feed = spawn(process.execPath, listFeedArguments(1), { stdio: "inherit" });
  const exited = once(feed, "exit");
  try {
    await waitUntil(description, async () => feed.exitCode !== null || isDone());
  } finally {
    feed.kill("SIGKILL");
  }
  assert.deepEqual(await exited, [null, "SIGKILL"]);
}

test("the feed records every kind of deposit exactly once across SIGKILLs", async () => {
  const [customer, unwatched] = [await generateAddress(), await generateAddress()];
  const { allocations } = await client.getChainGenesis(1);
  const genesisAllocation = allocations.find(({ wallet }) => wallet !== alice.address);
  assert.ok(genesisAllocation);
  const wallets = [customer, genesisAllocation.wallet];
  await writeFile(walletsFile, `\ufeff${wallets.join("\r\n").toUpperCase()}\r\n\r\n`);
  await writeFile(journalFile, "");

  const expected = [`genesis undefined ${genesisAllocation.amount}`];
  async function payCustomer(chain: number, kind: string, actions: Action[], amounts: bigint[]) {
    const operations = await Promise.all(
      actions.map((action) => client.signAction(alice, chain, action)),
    );
    for (const { operation } of operations) {
      expected.push(...amounts.map((amount) => `${kind} ${operation.transferId} ${amount}`));
    }
    return requireReceipts(await client.submitBatch(operations));
  }
  const repeatAction = (action: Action) => Array<Action>(ACTIONS_PER_KIND).fill(action);
  const claimExits = (receipts: OperationReceipt[]) =>
    Promise.all(receipts.flatMap(({ exits }) => exits.map((exit) => client.claimExit(exit))));
  const waitForCredits = (receipts: OperationReceipt[]) =>
    Promise.all(receipts.map((receipt) => client.waitForSettlement(receipt)));
  const transfer = { kind: "transfer", recipient: customer, token: "1:0", amount: 3n } as const;
  const issue = { kind: "issue", recipient: customer } as const;
  const creation = { kind: "create", index: 9, amount: 2n ** 100n, cap: 2n ** 120n } as const;
  const mint = { kind: "mint", index: 9, amount: 5n } as const;
  await payCustomer(1, "issue", [{ ...issue, operation: creation }], [creation.amount]);

  const stopLoad = new AbortController();
  async function generateLoad(): Promise<void> {
    const automatic = repeatAction(buildWithdrawal(customer, [1n, 1n, 2n]));
    while (!stopLoad.signal.aborted) {
      await Promise.all([
        payCustomer(0, "credit", automatic, [1n, 1n, 2n]).then(waitForCredits),
        payCustomer(0, "credit", [buildWithdrawal(customer, [4n], "manual")], [4n]).then(
          claimExits,
        ),
        payCustomer(1, "transfer", repeatAction(transfer), [transfer.amount]),
        payCustomer(1, "issue", [{ ...issue, operation: mint }], [mint.amount]),
        payCustomer(1, "transfer", repeatAction({ ...transfer, recipient: unwatched }), []),
        // An exit that nobody claims is no deposit.
        payCustomer(0, "credit", [buildWithdrawal(customer, [6n], "manual")], []),
      ]);
    }
  }
  async function killFeedRepeatedly(): Promise<void> {
    for (let killIndex = 0; killIndex < KILL_COUNT; killIndex++) {
      const earlierLines = await readCompleteLines();
      const lineCount = earlierLines.length + 1 + (killIndex % 3);
      const isDone = async () => (await readCompleteLines()).length >= lineCount;
      await runFeedUntil("more lines", isDone);
      const lines = await readCompleteLines();
      assert.deepEqual(lines.slice(0, earlierLines.length), earlierLines);
      // What a power loss in the middle of a write leaves behind.
      if (killIndex % 2 === 0) await appendFile(journalFile, lines.at(-1)?.slice(0, -9) ?? "");
    }
  }
  async function killNodesUnderTwoFeeds(): Promise<void> {
    const waitForLines = async () => {
      const lineCount = (await readCompleteLines()).length + 5;
      await waitUntil("more lines", async () => (await readCompleteLines()).length >= lineCount);
    };
    async function killNodes(): Promise<true> {
      await waitForLines();
      await devnet.killNode("gateway-0");
      await waitForLines();
      const { status } = await client.callUnverified((service) =>
        service.getReplicaStatus({ chain: 1 }),
      );
      await devnet.killNode(status?.node ?? assert.fail("the status is missing"));
      await waitForLines();
      return true;
    }
    const killed = killNodes();
    await Promise.all([1, 2].map(() => runFeedUntil("the node faults", () => killed)));
  }
  const faults = killFeedRepeatedly().then(killNodesUnderTwoFeeds);
  await Promise.all([generateLoad(), faults.finally(() => stopLoad.abort())]);

  await payCustomer(1, "transfer", [transfer], [transfer.amount]);
  const describeDeposit = ({ kind, transferId, amount }: JournalDeposit) =>
    `${kind} ${String(transferId)} ${amount}`;
  await runFeedUntil("the last deposit", async () =>
    (await readDeposits()).some((deposit) => describeDeposit(deposit) === expected.at(-1)),
  );
  const deposits = await readDeposits();
  assert.deepEqual(deposits.map(describeDeposit).sort(), expected.sort());
  assert.equal(new Set(deposits.map(({ id }) => id)).size, deposits.length);
  const sums = wallets.map((wallet) => {
    const sumsByToken = new Map<string, bigint>();
    for (const { token, amount } of deposits.filter(({ recipient }) => recipient === wallet)) {
      sumsByToken.set(token, (sumsByToken.get(token) ?? 0n) + BigInt(amount));
    }
    return sumsByToken;
  });
  assert.deepEqual(sums, (await client.getBalances(1, wallets)).wallets);
  for (const [index, wallet] of wallets.entries()) {
    const listed = new Map<string, bigint>();
    for await (const { token, amount } of client.listBalances({ chain: 1, wallet, pageSize: 1 })) {
      listed.set(token, amount);
    }
    assert.deepEqual(listed, sums[index]);
  }
});

test("a line has the fields of release 0.2.0, and its hash is in another file", async () => {
  const recipient = await generateAddress();
  await writeFile(walletsFile, recipient);
  await writeFile(journalFile, "");
  const action = { kind: "transfer", recipient, token: "1:0", amount: 1n } as const;
  await client.submit(await client.signAction(alice, 1, action));
  await client.submit(await client.signAction(alice, 1, action));
  await runFeedUntil("both deposits", async () => (await readDeposits()).length === 2);
  const hashes = await readFile(`${journalFile}.hashes`, "utf8");
  let offset = 0;
  for (const line of await readCompleteLines()) {
    const { height, deposits } = JSON.parse(line) as { height: string; deposits: unknown };
    assert.equal(line, JSON.stringify({ network: devnet.networkId, chain: 1, height, deposits }));
    for await (const epoch of client.subscribeDeposits({ chain: 1, fromHeight: BigInt(height) })) {
      if (height !== "0")
        assert.ok(hashes.startsWith(`${height} ${String(epoch.headerHash)}\n`, offset));
      break;
    }
    offset += line.length + 1;
  }
});

test("the feed refuses another chain's journal, and leaves it unchanged", async () => {
  const contents = `{"network":"${devnet.networkId}","chain":10,"height":"0","deposits":[]}\n{"net`;
  await writeFile(journalFile, contents);
  await writeFile(walletsFile, alice.address);
  await assert.rejects(runProgram(process.execPath, listFeedArguments(1)), /not a journal/);
  assert.equal(await readFile(journalFile, "utf8"), contents);
});

test("the feed stops on a journal of a discarded history", async () => {
  const line = { network: devnet.networkId, chain: 1, height: "1" };
  const cases = [
    { hashes: `1 ${"00".repeat(32)}\n`, deposits: [] },
    { hashes: "", deposits: [{ id: "1:1:0" }] },
  ];
  for (const { hashes, deposits } of cases) {
    const contents = `${JSON.stringify({ ...line, deposits })}\n`;
    await writeFile(`${journalFile}.hashes`, hashes);
    await writeFile(journalFile, contents);
    await writeFile(walletsFile, alice.address);
    const feed = runProgram(process.execPath, listFeedArguments(1), { timeout: 60_000 });
    await assert.rejects(feed, /HISTORY_CHANGED/);
    assert.equal(await readFile(journalFile, "utf8"), contents);
  }
});

test("the feed stops on a line without a hash that is above the chain's height", async () => {
  const line = { network: devnet.networkId, chain: 1, height: "1000000000", deposits: [] };
  await writeFile(journalFile, `${JSON.stringify(line)}\n`);
  await writeFile(walletsFile, alice.address);
  const feed = runProgram(process.execPath, listFeedArguments(1), { timeout: 60_000 });
  await assert.rejects(feed, /HISTORY_CHANGED/);
});

test("the feed checks the deposits before empty lines that have no hash", async () => {
  const key = await devnet.runCommand("add-key", "aggregator", "--key-file", "next.key");
  const { public_key: publicKey } = key as { public_key: string };
  await devnet.runCommand("operator", "rotate-key", "aggregator", "--public-key", publicKey);
  const lines = [[{ id: "1:1:0" }], [], []].map((deposits, index) => {
    const line = { network: devnet.networkId, chain: 1, height: String(1 + index), deposits };
    return `${JSON.stringify(line)}\n`;
  });
  await waitUntil("epoch 3", async () => (await client.getCertificate(1)).header.height >= 3n);
  await writeFile(`${journalFile}.hashes`, "");
  await writeFile(journalFile, lines.join(""));
  await writeFile(walletsFile, await generateAddress());
  const feed = runProgram(process.execPath, listFeedArguments(1), { timeout: 60_000 });
  await assert.rejects(feed, /HISTORY_CHANGED/);
  assert.equal(await readFile(journalFile, "utf8"), lines.join(""));
});

test("the feed never overwrites another feed's complete line", async () => {
  const recipient = await generateAddress();
  await writeFile(walletsFile, recipient);
  await writeFile(journalFile, "");
  const feed = runProgram(process.execPath, listFeedArguments(1), { timeout: 60_000 });
  const exited = assert.rejects(feed, /HISTORY_CHANGED/);
  const action = { kind: "transfer", recipient, token: "1:0", amount: 1n } as const;
  await client.submit(await client.signAction(alice, 1, action));
  await waitUntil("the first deposit", async () => (await readDeposits()).length === 1);
  const otherLine = JSON.stringify({ height: "1000000000", deposits: [] });
  await appendFile(journalFile, `${otherLine}\n`);
  await client.submit(await client.signAction(alice, 1, action));
  await exited;
  assert.equal((await readCompleteLines()).at(-1), otherLine);
});

test("the feed stops if a registry entry that it has read is replaced", async (context) => {
  await client.refreshRegistry();
  const change = { kind: "setChainActive", chain: 0, isActive: true } as const;
  const update = { version: client.registry.version + 1, change };
  const operatorKey = await readFile(join(devnet.directory, "operator/operator.key"), "utf8");
  const statement = buildStatement(
    Domain.registryUpdate,
    hex.decode(devnet.networkId),
    registryUpdateCoder.encode(update),
  );
  const signature = ed25519.sign(statement, hex.decode(operatorKey.trim()));
  let lostEntries = [registryEntryCoder.encode({ ...update, signature, retirement: undefined })];
  const handler = createProxyHandler(devnet, (upstream) => ({
    async getNetworkInfo(request) {
      const info = await upstream.getNetworkInfo(request);
      info.encodedRegistryEntries.push(...lostEntries);
      return info;
    },
  }));
  const feedArguments = listFeedArguments(1, [await startServer(context, handler)]);
  const recipient = await generateAddress();
  await writeFile(walletsFile, recipient);
  await writeFile(journalFile, "");
  const feed = runProgram(process.execPath, feedArguments, { timeout: 180_000 });
  const exited = assert.rejects(
    feed,
    new RegExp(`HISTORY_CHANGED: registry entry ${update.version} `),
  );
  const action = { kind: "transfer", recipient, token: "1:0", amount: 1n } as const;
  await client.submit(await client.signAction(alice, 1, action));
  await waitUntil("the first deposit", async () => (await readDeposits()).length === 1);

  // As in a recovery, a rotation of the aggregator's key reuses the lost entry's version.
  lostEntries = [];
  const key = await devnet.runCommand("add-key", "aggregator", "--key-file", "recovery.key");
  const { public_key: publicKey } = key as { public_key: string };
  await devnet.runCommand("operator", "rotate-key", "aggregator", "--public-key", publicKey);
  await client.submit(await client.signAction(alice, 1, action));
  await exited;
  assert.equal((await readDeposits()).length, 1);
});
