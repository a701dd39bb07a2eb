// SDK-11, SDK-12: on a paused or closed chain, neither the deposit feed nor `stream` detects a recovery.
// They keep a void deposit and report nothing, because their check waits for the chain's latest
// committed epoch, which is never certified. With --pause the chain is paused instead of closed.
//
// The control has the same recovery, and leaves the chain open.

import {
  readAmounts,
  recoverDevnet,
  runCommand,
  startExchangeDevnet,
} from "../harness/deposit_feed.mjs";
import * as harness from "../harness/sdk.mjs";

const { getExecutable, sleep, temporaryDirectory: cwd } = harness;
const DETECTION_TIMEOUT_MS = 75_000;

await harness.runScript(async () => {
  const { address, otherAddress, payWallet, startFeed } = startExchangeDevnet(1);
  const feed = startFeed();

  payWallet(address, 1);
  runCommand("deploy", "backup", "--deployment", ".devnet", "--output-directory", "backup");
  for (let count = 0; count < 40; count++) payWallet(otherAddress, 1);
  const lostHeight = payWallet(address, 20).outputs[0].destination_height;
  const lostHash = runCommand("certificate", "--chain", 1, "--height", lostHeight).header_hash;
  await sleep(2000);
  if (readAmounts().join() !== "1,20") throw new Error(`the feed recorded ${readAmounts()}`);
  if (!harness.isControl)
    runCommand("operator", process.argv.includes("--pause") ? "pause-chain" : "close-chain", 1);

  console.log(JSON.stringify(recoverDevnet()));

  const resumption = ["--from-height", String(lostHeight + 1), "--previous-hash", lostHash];
  const stream = harness.startProcess(
    getExecutable(),
    ["stream", "credits", "--chain", "1", ...resumption],
    { cwd },
  );
  const deadlineMs = Date.now() + DETECTION_TIMEOUT_MS;
  while (Date.now() < deadlineMs && (feed.exitCode === null || stream.exitCode === null))
    await sleep(200);
  const history = runCommand("history", "--chain", 1, address).entries.map(
    (entry) => entry.base_units,
  );
  return {
    holds: feed.exitCode === 1 && stream.exitCode === 3,
    expected: `the feed to exit with 1 (HISTORY_CHANGED) and stream with 3 within ${DETECTION_TIMEOUT_MS} ms`,
    got: `the exit codes ${feed.exitCode} and ${stream.exitCode}, with the journal's deposits ${readAmounts()} and the certified ones ${history}`,
  };
});
