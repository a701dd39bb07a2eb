// SDK-11, SDK-12: a feed that starts after a recovery does not detect its discarded history until the new
// history reaches its cursor. Until then it reports nothing, keeps a void deposit and omits certified ones.
//
// The control has the recovery, but the feed stops before the backup, so its cursor is within the cut.

import {
  readAmounts,
  recoverDevnet,
  runCommand,
  runFeed,
  startExchangeDevnet,
} from "../harness/deposit_feed.mjs";
import { isControl, runScript } from "../harness/sdk.mjs";

const TIMEOUT_MS = 30_000;

await runScript(async () => {
  const { address, otherAddress, payWallet, startFeed } = startExchangeDevnet(0);
  payWallet(address, 1);
  if (!(await runFeed(startFeed(), 1, TIMEOUT_MS)))
    throw new Error("the feed did not record the first deposit");
  runCommand("deploy", "backup", "--deployment", ".devnet", "--output-directory", "backup");
  for (let count = 0; count < 60; count++) payWallet(otherAddress, 1);
  const lostHeight = payWallet(address, 20).height;
  if (!isControl && !(await runFeed(startFeed(), 20, TIMEOUT_MS)))
    throw new Error("the feed did not record the deposit after the cut");

  recoverDevnet();

  payWallet(address, 300);
  const feed = startFeed();
  await runFeed(feed, 300, TIMEOUT_MS);
  const { height } = payWallet(otherAddress, 1);
  return {
    holds: (feed.exitCode === 1 && !isControl) || readAmounts().join() === "1,300",
    expected: "HISTORY_CHANGED or the deposits 1,300 within 30 s",
    got: `the deposits ${readAmounts()} and exit code ${feed.exitCode}, at height ${height} of formerly ${lostHeight}`,
  };
});
