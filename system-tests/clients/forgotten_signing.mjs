#!/usr/bin/env node
// A program stores a transfer id, submits, and crashes while its gateway is paused. The destination then
// blocks the source. The restarted program signs the stored id again, as the SDK's README says, and gets
// a final error. The first signing executes afterwards.
// The control leaves out the restart: the same client signs again, and its error is retriable.

import { importSdk, isControl, runScript, sleep, startDevnet } from "../harness/sdk.mjs";

await runScript(async () => {
  const { Client, Stage, generateTransferId } = await importSdk();
  const devnet = await startDevnet(2);
  const { networkId, urls } = devnet;
  const alice = await devnet.loadWallet("alice");
  const output = {
    destination: 1,
    recipient: alice.address,
    token: "0:0",
    amount: 1000n,
    claimMode: "automatic",
  };
  const [action, transferId] = [{ kind: "withdraw", outputs: [output] }, generateTransferId()];

  const firstClient = await Client.connect({ networkId, urls });
  const signed = await firstClient.signAction(alice, 0, action, { transferId });
  devnet.signalNode("gateway-0", "SIGSTOP");
  await sleep(500);
  await firstClient.submit(signed, { signal: AbortSignal.timeout(300) }).catch(() => undefined);

  const keyFile = devnet.getKeyFile("alice");
  await devnet.runCommand(
    "--url",
    urls[1],
    "policy",
    "set",
    "--chain",
    "1",
    "--key",
    keyFile,
    "--block",
    "0",
  );
  // Longer than the 10 s for which the first client reuses a policy.
  if (isControl) await sleep(11_000);
  const client = isControl ? firstClient : await Client.connect({ networkId, urls });
  const error = await client.signAction(alice, 0, action, { transferId }).catch((error) => error);
  if (error.code !== "REFUSED_BY_POLICY")
    throw new Error(`signAction gave ${error.message ?? "a signing"}`);
  console.log(error.message);

  devnet.signalNode("gateway-0", "SIGCONT");
  await sleep(3000);
  const { stage } = await client.getTransferStatus({
    source: 0,
    sender: alice.address,
    transferId,
  });
  return {
    holds: error.retriable || stage < Stage.COMMITTED,
    expected: "a retriable error, or a transfer that never executes",
    got: `${error.code} (retriable: ${error.retriable}), and then stage ${Stage[stage]}`,
  };
});
