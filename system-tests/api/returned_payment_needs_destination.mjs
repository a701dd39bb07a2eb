// A206: a returned payment, whose return its source has credited, keeps that outcome without its destination.
// The destination's replicas are paused, and the verdict is on `transfer-status` and `getTransferStatus`.
// With --unclaimed the sender gets 17,000 later credits, the destination is closed, and the verdict is on `unclaimed`.
// With --control no replica is paused, and there are no later credits.

import {
  addCleanup,
  importSdk,
  isControl,
  runScript,
  sleep,
  startDevnet,
} from "../harness/sdk.mjs";

const [SOURCE, DESTINATION] = [0, 1];
const [BATCH_COUNT, OUTPUT_COUNT] = [17, 1000];

await runScript(async () => {
  const { Client } = await importSdk();
  const { Stage } = await importSdk("proto");
  const devnet = await startDevnet(2);
  const [alice, bob] = [await devnet.loadWallet("alice"), await devnet.loadWallet("bob")];
  const client = await Client.connect(devnet);
  const submitAction = async (chain, action) =>
    client.submit(await client.signAction(alice, chain, action));
  const buildOutput = (destination, { address }, token) => ({
    destination,
    recipient: address,
    token,
    amount: 1n,
    claimMode: "automatic",
  });

  await submitAction(DESTINATION, { kind: "setWallet", wallet: bob.address, state: "blocked" });
  const outputs = [{ ...buildOutput(DESTINATION, bob, "0:0"), returnable: true }];
  const signed = await client.signAction(alice, SOURCE, { kind: "withdraw", outputs });
  const { transferId } = signed.operation;
  const outcome = await client.waitForSettlement(await client.submit(signed)).catch((it) => it);
  if (outcome.code !== "TRANSFER_RETURNED") throw new Error(`the payment got ${outcome}`);
  const wallet = ["--chain", String(SOURCE), alice.address];
  const hasReturn = async () =>
    (await devnet.runCommand("history", ...wallet)).entries.some((entry) => entry.return_reason);
  while (!(await hasReturn())) await sleep(200);

  const checksListing = process.argv.includes("--unclaimed");
  for (let batch = 0; checksListing && !isControl && batch < BATCH_COUNT; batch++) {
    const outputs = Array(OUTPUT_COUNT).fill(buildOutput(SOURCE, alice, "1:0"));
    await client.waitForSettlement(await submitAction(DESTINATION, { kind: "withdraw", outputs }));
  }
  if (checksListing) {
    await devnet.runCommand("operator", "close-chain", String(DESTINATION));
    await sleep(3000);
  } else if (!isControl) {
    for (const index of [0, 1, 2]) {
      const name = `chain-${DESTINATION}-replica-${index}`;
      devnet.signalNode(name, "SIGSTOP");
      addCleanup(() => devnet.signalNode(name, "SIGCONT"));
    }
  }

  const runCommand = (...args) =>
    devnet
      .runCommand("--timeout-seconds", "30", ...args)
      .catch((error) => JSON.parse(error.stdout));
  if (checksListing) {
    const report = await runCommand("unclaimed", ...wallet, "--role", "sender");
    console.log(report);
    const got = report.transfers?.find((it) => it.transfer_id === transferId)?.outcome;
    return { holds: got === "returned", expected: "the outcome returned", got };
  }
  const query = { source: SOURCE, sender: alice.address, transferId };
  const sdkStage = await client
    .getTransferStatus(query, { signal: AbortSignal.timeout(30_000) })
    .then(
      (status) => Stage[status.stage],
      (error) => (error.name === "TimeoutError" ? "no answer" : error.code),
    );
  const transfer = ["--chain", String(SOURCE), "--sender", alice.address, "--id", transferId];
  const report = await runCommand("transfer-status", ...transfer);
  console.log(report);
  return {
    holds: sdkStage === "RETURNED" && report.stage === "returned",
    expected: "the stage returned",
    got: `${sdkStage} from the SDK, and ${report.stage ?? report.error.code} from the command`,
  };
});
