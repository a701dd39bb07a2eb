#!/usr/bin/env node
// The aggregator's key is rotated during one `submitBatch`. The program stores the returned receipts with
// `client.registry` at once, as the SDK's README shows, and verifies them offline.
// The control leaves out the rotation.

import { importSdk, isControl, runScript, sleep, startDevnet } from "../harness/sdk.mjs";

const OPERATION_COUNT = 20_000;

await runScript(async () => {
  const { Client, Registry, verifyOperationReceipt } = await importSdk();
  const devnet = await startDevnet(2);
  const client = await Client.connect(devnet);
  const [alice, bob] = [await devnet.loadWallet("alice"), await devnet.loadWallet("bob")];
  const action = { kind: "transfer", recipient: bob.address, token: "0:0", amount: 1n };
  const operations = [];
  while (operations.length < OPERATION_COUNT)
    operations.push(await client.signAction(alice, 0, action));
  const { public_key: publicKey } = await devnet.runCommand(
    "add-key",
    "aggregator",
    "--key-file",
    "next.key",
  );

  const rotateKey = () =>
    devnet.runCommand("operator", "rotate-key", "aggregator", "--public-key", publicKey);
  const rotation = isControl ? undefined : sleep(1000).then(rotateKey);
  const receipts = await client.submitBatch(operations);
  const { encodedGenesis, encodedEntries } = client.registry;
  await rotation;

  const registry = new Registry(devnet.networkId, encodedGenesis, encodedEntries);
  const errors = receipts.flatMap((receipt, index) => {
    if (receipt instanceof Error) throw receipt;
    try {
      verifyOperationReceipt(registry, receipt.encoded, operations[index]);
      return [];
    } catch (error) {
      return [error.message];
    }
  });
  return {
    holds: errors.length === 0,
    expected: `all ${OPERATION_COUNT} receipts to verify with the entries stored with them`,
    got: `${errors.length} failures${errors.length > 0 ? `: ${errors[0]}` : ""}`,
  };
});
