#!/usr/bin/env node
// `transfer` with only its chain's replicas as URLs pays, and then exits 3 with a final error, because it
// cannot wait for the credit. The recipient is credited. The control uses the gateways.

import { importSdk, isControl, runScript, sleep, startDevnet } from "../harness/sdk.mjs";

await runScript(async () => {
  const { Client } = await importSdk();
  const devnet = await startDevnet(2);
  const client = await Client.connect(devnet);
  const { address } = await devnet.loadWallet("bob");
  const getReplicaUrl = (index) =>
    `http://${devnet.readNodeSetting(`chain-0-replica-${index}`, "public_listen_address")}`;
  const urlArguments = (isControl ? devnet.urls : [0, 1, 2].map(getReplicaUrl)).flatMap((url) => [
    "--url",
    url,
  ]);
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
  const command = devnet.runCommand(
    ...urlArguments,
    "transfer",
    "--key",
    devnet.getKeyFile("alice"),
    ...payment,
  );
  const result = await command.catch((error) => error);
  console.log(result.stdout?.trim() ?? JSON.stringify(result));
  await sleep(2000);
  const credit = await client.getBalance(1, address, "0:0");
  return {
    holds: result.code !== 3 || credit === 0n,
    expected: "exit 3 only for a transfer that does not execute",
    got: `exit ${result.code ?? 0} and a credit of ${credit} base units`,
  };
});
