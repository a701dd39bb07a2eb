#!/usr/bin/env node
// After `operator close-chain`, the TypeScript SDK's searches yield nothing and fail at their timeout.
// The control leaves out `close-chain`.

import { callJson, importSdk, isControl, runScript, startDevnet } from "../harness/sdk.mjs";

const TIMEOUT_MS = 15_000;

await runScript(async () => {
  const { Client, WalletRole } = await importSdk();
  const devnet = await startDevnet(3);
  let retryCount = 0;
  const client = await Client.connect({
    ...devnet,
    timeoutMs: TIMEOUT_MS,
    onRetry: () => retryCount++,
  });
  const [alice, bob] = [await devnet.loadWallet("alice"), await devnet.loadWallet("bob")];
  const output = {
    destination: 1,
    recipient: bob.address,
    token: "0:0",
    amount: 5n,
    claimMode: "manual",
  };
  const signed = await client.signAction(alice, 0, { kind: "withdraw", outputs: [output] });
  await client.submit(signed);
  // Chain 2 has no part in the transfer.
  if (!isControl) await devnet.runCommand("operator", "close-chain", "2");

  const { transferId } = signed.operation;
  console.log(
    "FindTransfers:",
    JSON.stringify(await callJson(devnet.urls[0], "FindTransfers", { transferId })),
  );
  const listings = {
    listUnclaimedTransfers: client.listUnclaimedTransfers({
      chain: 1,
      wallet: bob.address,
      role: WalletRole.RECIPIENT,
    }),
    findTransfers: client.findTransfers({ transferId }),
  };
  const results = await Promise.all(
    Object.entries(listings).map(async ([name, listing]) => {
      const startedAtMs = Date.now();
      let [itemCount, outcome] = [0, "ended"];
      try {
        for await (const _ of listing) itemCount++;
      } catch (error) {
        console.log(`${name}: ${error.message}`);
        outcome = `threw ${error.code} (retriable: ${error.retriable})`;
      }
      const durationMs = Date.now() - startedAtMs;
      return {
        itemCount,
        durationMs,
        text: `${name} yielded ${itemCount} and ${outcome} after ${durationMs} ms`,
      };
    }),
  );
  return {
    holds: results.every(
      ({ itemCount, durationMs }) => itemCount === 1 && durationMs < TIMEOUT_MS / 2,
    ),
    expected: "each search to yield the 1 transfer from chain 0 to chain 1 without waiting",
    got: `${results.map(({ text }) => text).join(", ")}, with ${retryCount} retries`,
  };
});
