#!/usr/bin/env node
// A client that has seen a destination closed skips that chain's policy check, also after the operator
// has reopened it. The sender is debited for an exit that the destination refuses.
// In the control the client connects after the chain is reopened.

import { importSdk, isControl, runScript, sleep, startDevnet } from "../harness/sdk.mjs";

await runScript(async () => {
  const { Client, WaitingFor } = await importSdk();
  const devnet = await startDevnet(2);
  const alice = await devnet.loadWallet("alice");
  await devnet.runCommand(
    "policy",
    "set",
    "--chain",
    "1",
    "--key",
    devnet.getKeyFile("alice"),
    "--block",
    "0",
  );
  await devnet.runCommand("operator", "close-chain", "1");
  let client = isControl ? undefined : await Client.connect(devnet);
  await devnet.runCommand("operator", "resume-chain", "1");
  client ??= await Client.connect(devnet);
  // Longer than the 10 s for which a policy is reused.
  await sleep(Number(process.env.IDLE_MS ?? 12_000));

  const balanceBefore = await client.getBalance(0, alice.address, "0:0");
  const output = {
    destination: 1,
    recipient: alice.address,
    token: "0:0",
    amount: 1000n,
    claimMode: "automatic",
  };
  const expected = "signAction to throw REFUSED_BY_POLICY, because chain 1 blocks chain 0";
  let signed;
  try {
    signed = await client.signAction(alice, 0, { kind: "withdraw", outputs: [output] });
  } catch (error) {
    if (error.code !== "REFUSED_BY_POLICY") throw error;
    return { holds: true, expected, got: error.message };
  }
  await client.submit(signed);
  const debit = balanceBefore - (await client.getBalance(0, alice.address, "0:0"));
  const status = await client.getTransferStatus({
    source: 0,
    sender: alice.address,
    transferId: signed.operation.transferId,
  });
  return {
    holds: false,
    expected,
    got: `a signed operation, a debit of ${debit}, and ${WaitingFor[status.waitingFor]}`,
  };
});
