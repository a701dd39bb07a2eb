// One client and its stream across real changes of the registry.

import assert from "node:assert/strict";
import { after, test } from "node:test";
import { startDevnet } from "@buttonwood/test-support/devnet";
import { Client, Registry, verifyOperationReceipt, Wallet } from "../src/index.js";
import {
  buildWithdrawal,
  createProxyHandler,
  generateAddress,
  readAliceSecretKey,
  refuseCall,
  requireReceipts,
  startServer,
} from "./support.js";

const devnet = await startDevnet(2);
after(devnet.stop);

async function rotateKey(holder: string, keyFile = `${holder}.key`): Promise<void> {
  const added = await devnet.runCommand("add-key", holder, "--key-file", keyFile);
  const { public_key: publicKey } = added as { public_key: string };
  await devnet.runCommand("operator", "rotate-key", holder, "--public-key", publicKey);
}

test("receipts and deposits verify across key rotations", async () => {
  const client = await Client.connect(devnet);
  const alice = await Wallet.fromSecretKey(await readAliceSecretKey(devnet));
  const recipient = await generateAddress();
  const signAmount = (amount: bigint) =>
    client.signAction(alice, 0, buildWithdrawal(recipient, [amount]));
  async function collectAmounts(reader: Client): Promise<bigint[]> {
    const amounts = [];
    for await (const { deposits } of reader.subscribeDeposits({ chain: 1, fromHeight: 1n })) {
      amounts.push(...deposits.map(({ amount }) => amount));
      if (amounts.length >= 2) break;
    }
    return amounts;
  }
  const streamedAmounts = collectAmounts(await Client.connect(devnet));
  const signed = await signAmount(1n);
  const oldReceipt = await client.submit(signed);
  await client.waitForSettlement(oldReceipt);

  await devnet.runCommand("operator", "rotate-key", "operator");
  const listing = ["0:7", "--symbol", "USD", "--decimals", "2", "--force"];
  await devnet.runCommand("operator", "list-token", ...listing);
  await devnet.runCommand("operator", "set-quota", "1", "--exits-per-second", "9000");
  for (const holder of ["checker-0", "chain-0", "aggregator"]) await rotateKey(holder);

  await client.waitForSettlement(await client.submit(await signAmount(2n)));
  const { networkId, encodedGenesis, encodedEntries } = client.registry;
  const registry = new Registry(networkId, encodedGenesis, encodedEntries);
  assert.equal(registry.version, 6);
  assert.deepEqual(registry.getTokenListing("USD"), { token: "0:7", symbol: "USD", decimals: 2 });
  assert.throws(() => verifyOperationReceipt(registry, oldReceipt.encoded, signed), /retired key/);
  const { encoded } = await client.submit(signed);
  assert.deepEqual(verifyOperationReceipt(registry, encoded, signed).exits, oldReceipt.exits);
  assert.deepEqual(await streamedAmounts, [1n, 2n]);
  assert.deepEqual(await collectAmounts(client), [1n, 2n]);
});

test("all receipts of a batch verify with the registry at its end", async (context) => {
  let rotation: Promise<void> | undefined;
  let reportFirstResponse: () => void;
  const firstResponse = new Promise<void>((resolve) => (reportFirstResponse = resolve));
  let requestCount = 0;
  const handler = createProxyHandler(devnet, (upstream) => ({
    async submitBatch(request) {
      if (requestCount++ > 0)
        await (rotation ??= firstResponse.then(() => rotateKey("aggregator", "next.key")));
      return upstream.submitBatch(request).finally(reportFirstResponse);
    },
  }));
  const client = await Client.connect({ ...devnet, urls: [await startServer(context, handler)] });
  const alice = await Wallet.fromSecretKey(await readAliceSecretKey(devnet));
  const payment = { kind: "transfer", recipient: await generateAddress(), amount: 1n } as const;
  // Each chain's operations have their own request.
  const operations = await Promise.all(
    [0, 1].map((chain) => client.signAction(alice, chain, { ...payment, token: `${chain}:0` })),
  );
  const receipts = requireReceipts(await client.submitBatch(operations));
  for (const [index, signed] of operations.entries()) {
    verifyOperationReceipt(client.registry, receipts[index]?.encoded ?? assert.fail(), signed);
  }
});

test("a stream stops if a key was retired and its last epoch is above the chain", async () => {
  await rotateKey("aggregator", "recovery.key");
  const client = await Client.connect(devnet);
  const cursor = { chain: 1, fromHeight: 1_000_000_000n, previousHash: "00".repeat(32) };
  const epochs = client.subscribeDeposits({ ...cursor, signal: AbortSignal.timeout(60_000) });
  await assert.rejects(epochs.next(), { code: "HISTORY_CHANGED", retriable: false });
});

test("a stream without a hash starts only after an epoch under the first key", async () => {
  await rotateKey("aggregator", "unhashed.key");
  const client = await Client.connect(devnet);
  const alice = await Wallet.fromSecretKey(await readAliceSecretKey(devnet));
  const payment = { kind: "transfer", recipient: alice.address, token: "0:0", amount: 1n } as const;
  const { certificate } = await client.submit(await client.signAction(alice, 0, payment));
  const readFirst = async (fromHeight: bigint, isNewReader = false) => {
    const signal = AbortSignal.timeout(60_000);
    for await (const epoch of client.subscribeDeposits({
      chain: 0,
      fromHeight,
      isNewReader,
      signal,
    }))
      return epoch.height;
    return undefined;
  };
  const nextHeight = certificate.header.height + 1n;
  assert.equal(await readFirst(2n), 2n);
  assert.equal(await readFirst(nextHeight, true), nextHeight);
  for (const height of [nextHeight, 1_000_000_000n])
    await assert.rejects(readFirst(height), { code: "HISTORY_CHANGED", retriable: false });
});

test("a paused chain has a latest certificate, and its stream checks the cursor", async (context) => {
  await rotateKey("aggregator", "paused.key");
  // The chain stops answering this once it has sealed its next epoch.
  const handler = createProxyHandler(devnet, (upstream) => ({
    getCertificate: (request) =>
      request.height === undefined
        ? refuseCall("CHAIN_STOPPED", true)
        : upstream.getCertificate(request),
  }));
  const options = { ...devnet, urls: [await startServer(context, handler)] };
  const earlierClient = await Client.connect(options);
  await devnet.runCommand("operator", "pause-chain", "1");
  const client = await Client.connect(options);
  const { height } = (await client.getCertificate(1)).header;
  assert.equal(earlierClient.registry.isChainPaused(1), false);
  assert.equal((await earlierClient.getCertificate(1)).header.height, height);
  const cursor = { chain: 1, previousHash: "00".repeat(32), signal: AbortSignal.timeout(60_000) };
  for (const fromHeight of [height + 1n, height + 100n]) {
    const epochs = client.subscribeDeposits({ ...cursor, fromHeight });
    await assert.rejects(epochs.next(), { code: "HISTORY_CHANGED", retriable: false });
  }
});
