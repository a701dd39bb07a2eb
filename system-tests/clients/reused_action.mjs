#!/usr/bin/env node
// `signAction` copies its action only after several awaits. A caller that reuses one object for
// concurrent calls gets every operation signed with the last contents, so one recipient is paid three
// times. The control makes the same calls with `signOperation`, which copies at once.

import { importSdk, isControl, runScript, startDevnet } from "../harness/sdk.mjs";

await runScript(async () => {
  const { Client, Wallet, generateSecretKey, generateTransferId, signOperation } =
    await importSdk();
  const devnet = await startDevnet(2);
  const client = await Client.connect(devnet);
  const alice = await devnet.loadWallet("alice");
  const amounts = [10n, 20n, 300n];
  const recipients = await Promise.all(
    amounts.map(async () => (await Wallet.fromSecretKey(generateSecretKey())).address),
  );
  const validUntilMs = (await client.getCertificate(0)).header.timestampMs + 300_000n;

  const action = { kind: "transfer", recipient: "", token: "0:0", amount: 0n };
  const signings = amounts.map((amount, index) => {
    Object.assign(action, { recipient: recipients[index], amount });
    if (!isControl) return client.signAction(alice, 0, action);
    return signOperation(devnet.networkId, alice, {
      chain: 0,
      transferId: generateTransferId(),
      validUntilMs,
      action,
    });
  });
  await client.submitBatch(await Promise.all(signings));
  const balances = await Promise.all(
    recipients.map((recipient) => client.getBalance(0, recipient, "0:0")),
  );
  return {
    holds: String(balances) === String(amounts),
    expected: `balances ${amounts}`,
    got: `${balances}`,
  };
});
