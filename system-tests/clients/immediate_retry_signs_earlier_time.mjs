// SDK-5: a client signs a given id from a checkpoint that it read up to 1 s ago. So a retry within a
// second of another client's signing can have an earlier time, and its final error must still cover that one.
// The first signing is held back until after that error. In the control the retry follows it by over 1 s.
// With --renewal it is submitted with `submitWithRenewal`.

import { importSdk, isControl, runScript, sleep, startDevnet } from "../harness/sdk.mjs";

/** On a loaded machine the steps of one attempt may take over a second. */
const MAX_ATTEMPT_COUNT = 200;

await runScript(async () => {
  const { Client, Wallet, generateTransferId } = await importSdk();
  const devnet = await startDevnet(2);
  const { networkId, urls } = devnet;
  const alice = await devnet.loadWallet("alice");
  const payer = await Wallet.fromSecretKey("17".repeat(32));
  const buildAction = (recipient) => ({ kind: "transfer", recipient, token: "0:0", amount: 1000n });
  const firstWorker = await Client.connect({ networkId, urls: [urls[0]] });
  const payWallet = async ({ address }) =>
    firstWorker.submit(await firstWorker.signAction(alice, 0, buildAction(address)));

  let retryWorker, first, retry;
  for (let attempt = 0; attempt < MAX_ATTEMPT_COUNT; attempt++) {
    const options = { transferId: generateTransferId() };
    retryWorker = await Client.connect({ networkId, urls: [urls[1]] });
    await payWallet(alice);
    await firstWorker.refreshRegistry();
    first = await firstWorker.signAction(payer, 0, buildAction(alice.address), options);
    if (isControl) await sleep(1100);
    retry = await retryWorker.signAction(payer, 0, buildAction(alice.address), options);
    if (isControl || retry.operation.validUntilMs < first.operation.validUntilMs) break;
  }
  const renews = (client) => client === retryWorker && process.argv.includes("--renewal");
  const submitSigning = (client, signed) =>
    (renews(client) ? client.submitWithRenewal(payer, signed) : client.submit(signed)).then(
      () => "a receipt",
      (error) => error.code,
    );
  const retryOutcome = await submitSigning(retryWorker, retry);
  if (retryOutcome !== "INSUFFICIENT_BALANCE") throw new Error(`the retry got ${retryOutcome}`);
  await payWallet(payer);
  const firstOutcome = await submitSigning(firstWorker, first);
  return {
    holds: firstOutcome === retryOutcome,
    expected: "the retry's final error for the first signing too",
    got: firstOutcome,
  };
});
