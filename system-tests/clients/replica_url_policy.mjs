#!/usr/bin/env node
// With only its chain's replicas as URLs, the Rust SDK (here through `transfer`) gets WRONG_CHAIN for the
// destination's policy, and assumes the default. No node is down. The control uses the gateways.

import { importSdk, isControl, runScript, startDevnet } from "../harness/sdk.mjs";

await runScript(async () => {
  const { Client } = await importSdk();
  const devnet = await startDevnet(2);
  const client = await Client.connect(devnet);
  const [{ address }, keyFile] = [await devnet.loadWallet("alice"), devnet.getKeyFile("alice")];
  await devnet.runCommand("policy", "set", "--chain", "1", "--key", keyFile, "--block", "0");
  const getReplicaUrl = (index) =>
    `http://${devnet.readNodeSetting(`chain-0-replica-${index}`, "public_listen_address")}`;
  const urlArguments = (isControl ? devnet.urls : [0, 1, 2].map(getReplicaUrl)).flatMap((url) => [
    "--url",
    url,
  ]);

  const balanceBefore = await client.getBalance(0, address, "0:0");
  const payment = [
    "--chain",
    "0",
    "--destination",
    "1",
    "--to",
    address,
    "--token",
    "DEV0",
    "--amount",
    "5",
  ];
  const result = await devnet
    .runCommand(...urlArguments, "transfer", "--key", keyFile, ...payment)
    .catch((error) => error);
  console.log(result.stdout?.trim() ?? JSON.stringify(result));
  const debit = balanceBefore - (await client.getBalance(0, address, "0:0"));
  return {
    holds: debit === 0n,
    expected: "no debit, because chain 1 blocks chain 0",
    got: `exit ${result.code ?? 0} and a debit of ${debit} base units`,
  };
});
