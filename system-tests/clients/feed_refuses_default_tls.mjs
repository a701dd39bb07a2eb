// SDK-12, SEC-2: the deposit feed, run as its README shows, cannot connect to a gateway with the self-signed
// TLS that a deployment has by default. It has the network id, but does not pass `createNetworkFetch`.
//
// The control uses the gateway with plain HTTP.

import { existsSync, readFileSync, writeFileSync } from "node:fs";
import { join } from "node:path";
import * as harness from "../harness/sdk.mjs";

const { sleep, temporaryDirectory: cwd } = harness;
const journalPath = join(cwd, "deposits.jsonl");
const hasLine = () => existsSync(journalPath) && readFileSync(journalPath, "utf8").includes("\n");

await harness.runScript(async () => {
  const devnet = await harness.startDevnet(1);
  const tlsUrl = await devnet.enableTls();
  await devnet.runCommand(
    "--url",
    tlsUrl,
    "--network",
    devnet.networkId,
    "certificate",
    "--chain",
    "0",
  );
  writeFileSync(join(cwd, "wallets.txt"), (await devnet.loadWallet("bob")).address);
  const args = [
    join(harness.getSdkDirectory(), "examples/deposit-feed.js"),
    "--url",
    harness.isControl ? devnet.urls[0] : tlsUrl,
  ];
  args.push(
    "--network",
    devnet.networkId,
    "--chain",
    "0",
    "--wallets-file",
    "wallets.txt",
    "--journal-file",
    journalPath,
  );
  const feed = harness.startProcess(process.execPath, args, { cwd });
  for (let count = 0; count < 750 && feed.exitCode === null && !hasLine(); count++)
    await sleep(100);
  return {
    holds: hasLine(),
    expected: "the genesis line",
    got: hasLine() ? "it" : `none, and exit code ${feed.exitCode}`,
  };
});
