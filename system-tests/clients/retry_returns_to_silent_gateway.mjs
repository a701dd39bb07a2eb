// REP-4: each retriable error of the healthy gateway sends a TypeScript call back to the silent one, where
// every attempt but the first waits 21 s.
//
// Gateway 0 is stopped, and a withdrawal gets QUOTA_EXCEEDED for 5 s. The control stops no gateway.

import { addCleanup, importSdk, isControl, runScript, startDevnet } from "../harness/sdk.mjs";

await runScript(async () => {
  const { Client } = await importSdk();
  const devnet = await startDevnet(2);
  await devnet.runCommand(
    "operator",
    "set-quota",
    "0",
    "--exits-per-second",
    "1",
    "--burst-seconds",
    "5",
  );
  const client = await Client.connect({
    urls: devnet.urls.toReversed(),
    networkId: devnet.networkId,
  });
  const alice = await devnet.loadWallet("alice");
  const output = {
    destination: 1,
    recipient: alice.address,
    token: "0:0",
    amount: 1n,
    claimMode: "automatic",
  };
  const action = { kind: "withdraw", outputs: Array(5).fill(output) };
  const [first, second] = [
    await client.signAction(alice, 0, action),
    await client.signAction(alice, 0, action),
  ];
  if (!isControl) {
    devnet.signalNode("gateway-0", "SIGSTOP");
    addCleanup(() => devnet.signalNode("gateway-0", "SIGCONT"));
  }
  await client.submit(first);
  const startedAtMs = performance.now();
  await client.submit(second);
  const seconds = (performance.now() - startedAtMs) / 1000;
  return {
    holds: seconds < 15,
    expected: "a receipt within 15 s, since the quota refills in 5 s",
    got: `one after ${seconds.toFixed(1)} s`,
  };
});
