// SDK-11, SDK-12: after a recovery, the deposit feed continues its journal on the new history without an
// error. It keeps a void deposit, and omits a certified one below its cursor.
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

await runScript(async () => {
  const { address, otherAddress, payWallet, startFeed } = startExchangeDevnet(0);
  payWallet(address, 1);
  if (!(await runFeed(startFeed(), 1)))
    throw new Error("the feed did not record the first deposit");
  runCommand("deploy", "backup", "--deployment", ".devnet", "--output-directory", "backup");
  for (let count = 0; count < 20; count++) payWallet(otherAddress, 1);
  const lostHeight = payWallet(address, 20).height;
  if (!isControl && !(await runFeed(startFeed(), 20)))
    throw new Error("the feed did not record the deposit after the cut");

  recoverDevnet();

  if (payWallet(address, 300).height >= lostHeight)
    throw new Error(`the new history is already at height ${lostHeight}`);
  while (payWallet(otherAddress, 1).height < lostHeight);
  payWallet(address, 4000);
  const hasContinued = await runFeed(startFeed(), 4000);
  const balance = runCommand("balance", "--chain", "0", address).balances[0].base_units;
  return {
    holds: (!hasContinued && !isControl) || readAmounts().join() === "1,300,4000",
    expected: `the feed to stop, or to hold the deposits 1,300,4000 of the balance ${balance}`,
    got: `the deposits ${readAmounts()}, and it ${hasContinued ? "continued" : "stopped"}`,
  };
});
