// SDK-12: of two feeds on one journal, one that lags behind a recovery's cut overwrites the other's complete
// line and its hash. No feed then throws HISTORY_CHANGED, so a reader keeps the void deposit.
//
// The lagging feed gets SIGSTOP before the backup. The control kills it instead.

import {
  readAmounts,
  recoverDevnet,
  runCommand,
  runFeed,
  startExchangeDevnet,
} from "../harness/deposit_feed.mjs";
import { isControl, runScript, sleep } from "../harness/sdk.mjs";

await runScript(async () => {
  const { address, otherAddress, payWallet, startFeed } = startExchangeDevnet(0);
  payWallet(address, 1);
  const pausedFeed = startFeed();
  for (let count = 0; count < 150 && !readAmounts().includes(1); count++) await sleep(100);
  if (!readAmounts().includes(1)) throw new Error("the feed did not record the first deposit");
  pausedFeed.kill(isControl ? "SIGKILL" : "SIGSTOP");
  // The restart closes its connection, which would otherwise buffer the later epochs.
  runCommand("devnet", "down");
  runCommand("devnet", "up");
  runCommand("deploy", "backup", "--deployment", ".devnet", "--output-directory", "backup");
  for (let count = 0; count < 20; count++) payWallet(otherAddress, 1);
  const lostHeight = payWallet(address, 20).height;
  if (!(await runFeed(startFeed(), 20)))
    throw new Error("the feed did not record the deposit after the cut");

  recoverDevnet();

  payWallet(address, 30000);
  if (!isControl) {
    pausedFeed.kill("SIGCONT");
    await runFeed(pausedFeed, 30000);
  }
  while (payWallet(otherAddress, 1).height < lostHeight);
  payWallet(address, 4000);
  const hasContinued = await runFeed(startFeed(), 4000);
  return {
    holds: !hasContinued && readAmounts().join() === "1,20",
    expected: "the deposits 1,20 to stay in the journal, and the next start to stop",
    got: `the deposits ${readAmounts()}, and it ${hasContinued ? "continued" : "stopped"}`,
  };
});
