// Once 16 empty epochs have filled a closed chain's pipeline, repeats no longer get their first receipt.
//
// The chain's three replicas run. `submit` repeats an executed withdrawal, and `claimExit` and `buttonwood claim`
// repeat a credited claim. Only Rust's `submit_with_renewal` has the fix of H39. The control closes no chain.

import { importSdk, isControl, runScript, sleep, startDevnet } from "../harness/sdk.mjs";

const PIPELINE_FILL_TIMEOUT_MS = 180_000;

await runScript(async () => {
  const { Client } = await importSdk();
  const devnet = await startDevnet(2);
  const alice = await devnet.loadWallet("alice");
  const connect = () =>
    Client.connect({ urls: devnet.urls, networkId: devnet.networkId, timeoutMs: 20_000 });
  let client = await connect();
  const signWithdrawal = (source) => {
    const payment = {
      recipient: alice.address,
      token: `${source}:0`,
      amount: 5n,
      claimMode: "automatic",
    };
    return client.signAction(alice, source, {
      kind: "withdraw",
      outputs: [{ destination: 1 - source, ...payment }],
    });
  };
  const outgoing = await signWithdrawal(1);
  await client.waitForSettlement(await client.submit(outgoing));
  const [credit] = await client.waitForSettlement(await client.submit(await signWithdrawal(0)));
  if (!isControl) await devnet.runCommand("operator", "close-chain", "1");
  client = await connect();
  const deadline = Date.now() + PIPELINE_FILL_TIMEOUT_MS;
  let outcomes;
  do {
    await sleep(2000);
    const results = await Promise.allSettled([
      client.submit(outgoing),
      client.claimExit(credit.exit),
      devnet.runCommand("--timeout-seconds", "20", "claim", "--source", "0", "--position", "0"),
    ]);
    for (const { reason } of results) if (reason) console.log(reason.stdout ?? reason.message);
    outcomes = results.map(({ reason }) => reason?.code ?? "receipt");
  } while (outcomes[0] === "receipt" && Date.now() < deadline);
  return {
    holds: outcomes.every((outcome) => outcome === "receipt"),
    expected: "the first receipt from submit, claimExit and the claim command",
    got: outcomes.join(", "),
  };
});
