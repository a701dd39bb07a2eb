// After its sequencer changes, a closed chain with three healthy replicas answers no read of its history.
//
// Chain 1 has a settled credit and a claimable exit. It is closed (with --paused: paused), and its
// replicas are restarted in turn with SIGTERM. The control restarts none.

import { callJson, isControl, runScript, sleep, startDevnet } from "../harness/sdk.mjs";

const transferId = "ab".repeat(16);

await runScript(async () => {
  const devnet = await startDevnet(2);
  const wallet = (await devnet.loadWallet("alice")).address;
  const sendTransfer = (source, destination, ...options) =>
    devnet.runCommand(
      ...["transfer", "--key", devnet.getKeyFile("alice"), "--chain", source, "--to", wallet],
      ...["--destination", destination, "--token", `DEV${source}`, "--amount", "1", ...options],
    );
  await sendTransfer("0", "1");
  await sendTransfer("1", "0", "--manual", "--id", transferId);
  const change = process.argv.includes("--paused") ? "pause-chain" : "close-chain";
  await devnet.runCommand("operator", change, "1");
  // An idle chain commits an empty epoch every 3 s.
  await sleep(5000);
  for (const index of isControl ? [] : [0, 1, 2]) {
    devnet.signalNode(`chain-1-replica-${index}`, "SIGTERM");
    await sleep(3000);
  }
  await sleep(10_000);

  const requests = {
    IsClaimed: { source: 0, destination: 1, position: 0 },
    GetReceipt: { source: 1, sender: wallet, transferId },
    GetTransferStatus: { source: 1, sender: wallet, transferId },
    ListHistory: { chain: 1, wallet },
    FindTransfers: { transferId },
    ListUnclaimedTransfers: { chain: 0, wallet, role: "WALLET_ROLE_RECIPIENT" },
    ListCertificates: { chain: 1 },
  };
  const failures = [];
  for (const [method, request] of Object.entries(requests)) {
    const reply = await callJson(devnet.urls[0], method, request);
    const error = reply.details?.[0].debug ?? reply.unansweredChains?.[0].error;
    if (error) failures.push(`${method} ${error.code}`);
  }
  const listing = await devnet.runCommand("unclaimed", "--chain", "0", wallet).then(
    ({ transfers }) => `exit code 0 with ${transfers.length} of 1 transfers`,
    ({ code }) => `exit code ${code}`,
  );
  return {
    holds: failures.length === 0,
    expected: "answers about the certified history",
    got: `the failures [${failures.join(", ")}], and from unclaimed ${listing}`,
  };
});
