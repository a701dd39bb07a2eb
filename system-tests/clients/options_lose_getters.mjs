#!/usr/bin/env node
// `signAction` copies its options with `{ ...options }`, which drops a class's getters. It then
// generates a new id instead of using `transferId`, so a repeated payment executes twice. The control
// passes the same id in an object literal.

import { importSdk, isControl, runScript, startDevnet } from "../harness/sdk.mjs";

await runScript(async () => {
  const { Client, Wallet, generateSecretKey, generateTransferId } = await importSdk();
  // In TypeScript: `class Invoice implements SignOptions`.
  class Invoice {
    #transferId = generateTransferId();
    get transferId() {
      return this.#transferId;
    }
  }
  const devnet = await startDevnet(2);
  const client = await Client.connect(devnet);
  const alice = await devnet.loadWallet("alice");
  const recipient = (await Wallet.fromSecretKey(generateSecretKey())).address;
  const invoice = new Invoice();
  const options = isControl ? { transferId: invoice.transferId } : invoice;
  const action = { kind: "transfer", recipient, token: "0:0", amount: 100n };
  for (let attempt = 0; attempt < 2; attempt++) {
    const signed = await client.signAction(alice, 0, action, options);
    console.log(`passed ${options.transferId}, signed ${signed.operation.transferId}`);
    await client.submit(signed);
  }
  const balance = await client.getBalance(0, recipient, "0:0");
  return {
    holds: balance === 100n,
    expected: "a balance of 100 after two signings of one transferId",
    got: `${balance}`,
  };
});
