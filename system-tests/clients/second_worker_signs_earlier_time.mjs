#!/usr/bin/env node
// SDK-5, API-10: a client signs with a checkpoint time that it read up to 60 s ago, so a retry on a
// long-running worker has an earlier validUntilMs than the first attempt on a newer worker.
// The first attempt times out at a paused gateway. The retry gets a final INSUFFICIENT_BALANCE, which
// does not cover the first signing, so that executes once the wallet is funded.
// With --funded, the first attempt is refused, the wallet is funded, and the retry gets the old refusal.
// In the control the retrying worker connects just before its retry.

import { importSdk, isControl, runScript, sleep, startDevnet } from "../harness/sdk.mjs";

await runScript(async () => {
  const { Client, Stage, Wallet, generateTransferId } = await importSdk();
  const devnet = await startDevnet(2);
  const { networkId, urls } = devnet;
  const [alice, payer] = [
    await devnet.loadWallet("alice"),
    await Wallet.fromSecretKey("17".repeat(32)),
  ];
  const buildAction = (recipient) => ({ kind: "transfer", recipient, token: "0:0", amount: 1000n });
  const transferId = generateTransferId();
  const signPayment = (client) =>
    client.signAction(payer, 0, buildAction(alice.address), { transferId });
  const connectRetryWorker = () => Client.connect({ networkId, urls: [urls[1]] });

  let retryWorker = await connectRetryWorker();
  const fundPayer = async () =>
    retryWorker.submit(await retryWorker.signAction(alice, 0, buildAction(payer.address)));
  await sleep(8000);
  const firstWorker = await Client.connect({ networkId, urls: [urls[0]] });
  const first = await signPayment(firstWorker);
  const isFundedFirst = process.argv.includes("--funded");
  if (isFundedFirst) {
    await firstWorker.submit(first).catch(() => undefined);
    await fundPayer();
  } else {
    devnet.signalNode("gateway-0", "SIGSTOP");
    firstWorker.submit(first).catch(() => undefined);
  }
  await sleep(5000);
  if (isControl) retryWorker = await connectRetryWorker();
  const retry = await signPayment(retryWorker);
  console.log(
    `the retry's validUntilMs minus the first: ${retry.operation.validUntilMs - first.operation.validUntilMs}`,
  );
  const error = await retryWorker.submit(retry).then(
    () => undefined,
    (error) => error,
  );
  const outcome = error ? `${error.code} (retriable: ${error.retriable})` : "a receipt";
  if (isFundedFirst)
    return { holds: !error, expected: "a receipt for the funded wallet", got: outcome };

  await fundPayer();
  devnet.signalNode("gateway-0", "SIGCONT");
  if (error?.code !== "INSUFFICIENT_BALANCE") throw new Error(`the retry got ${outcome}`);
  await sleep(3000);
  const { stage } = await retryWorker.getTransferStatus({
    source: 0,
    sender: payer.address,
    transferId,
  });
  return {
    holds: stage < Stage.COMMITTED,
    expected: "no execution after the final error of the latest attempt",
    got: `${outcome}, and then stage ${Stage[stage]}`,
  };
});
