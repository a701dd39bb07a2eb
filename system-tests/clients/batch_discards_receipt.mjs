// `submitBatch` replaces a receipt that it has verified with UNAVAILABLE.
//
// The aggregator's key rotates while the batch waits for the paused chain 1. The SDK then submits chain 0's
// operation again for a retirement proof, and chain 0 is stopped by then. The control rotates no key.

import { addCleanup, importSdk, isControl, runScript, startDevnet } from "../harness/sdk.mjs";

const MIN_RECEIPT_BYTES = 400;

await runScript(async () => {
  const devnet = await startDevnet(2);
  const { Client } = await importSdk();
  const { urls, networkId } = devnet;
  let reportReceipt;
  const firstReceipt = new Promise((resolve) => (reportReceipt = resolve));
  const observeResponse = async (url, options) => {
    const response = await fetch(url, options);
    // A probe's response is empty, and an error is shorter than a receipt.
    const isSubmission = response.ok && url.endsWith("/SubmitBatch");
    if (isSubmission && (await response.clone().arrayBuffer()).byteLength > MIN_RECEIPT_BYTES) {
      reportReceipt();
    }
    return response;
  };
  const client = await Client.connect({
    urls,
    networkId,
    timeoutMs: 10_000,
    fetch: observeResponse,
  });
  const alice = await devnet.loadWallet("alice");
  const action = { kind: "transfer", recipient: alice.address, amount: 1n };
  const operations = await Promise.all(
    [0, 1].map((chain) => client.signAction(alice, chain, { ...action, token: `${chain}:0` })),
  );
  await devnet.runCommand("operator", "pause-chain", "1");
  const batch = client.submitBatch(operations);
  await Promise.race([firstReceipt, batch]);
  if (!isControl) {
    const key = await devnet.runCommand("add-key", "aggregator", "--key-file", "next.key");
    await devnet.runCommand("operator", "rotate-key", "aggregator", "--public-key", key.public_key);
  }
  const signalChain = (signal) =>
    [0, 1, 2].forEach((index) => devnet.signalNode(`chain-0-replica-${index}`, signal));
  signalChain("SIGSTOP");
  addCleanup(() => signalChain("SIGCONT"));
  await devnet.runCommand("operator", "resume-chain", "1");
  const outcomes = (await batch).map((result) => result.code ?? "receipt").join();
  return { holds: outcomes === "receipt,receipt", expected: "two receipts", got: outcomes };
});
