// docs/api.md, SubmitBatch: after a retriable error, later operations on the same wallets must get it too.
// An overdraft that gets OVERLOADED, because the client's share of refusal records is used up, does not
// hold them back. So the later operation executes first, and the resent overdraft then executes too.
//
// The control does not fill the share, so the overdraft is refused for good, as request order requires.

import { importSdk, isControl, runScript, sleep, startDevnet } from "../harness/sdk.mjs";
import { Agent, fetch as fetchWithAgent } from "undici";

const LIFETIME_MS = 2 * 3_600_000;

await runScript(async () => {
  const sdk = await importSdk();
  const devnet = await startDevnet(1);
  const client = await sdk.Client.connect({ urls: devnet.urls, networkId: devnet.networkId });
  // Each loopback connection is a client, so the script keeps one.
  const dispatcher = new Agent({ connections: 1, keepAliveTimeout: 60_000 });
  const fetchOnConnection = (url, options) => fetchWithAgent(url, { ...options, dispatcher });
  const service = (await importSdk("caller")).createService(devnet.urls[0], fetchOnConnection);
  const alice = await devnet.loadWallet("alice");
  const payer = await sdk.Wallet.fromSecretKey(sdk.generateSecretKey());
  const signTransfer = (sender, { address }, amount) =>
    client.signAction(
      sender,
      0,
      { kind: "transfer", recipient: address, token: "0:0", amount },
      { lifetimeMs: LIFETIME_MS },
    );
  async function submitBatch(list) {
    const operations = list.map((signed) => ({ encoded: sdk.encodeSignedOperation(signed) }));
    return (await service.submitBatch({ operations, encodedOnly: true })).results.map(
      ({ error }) => error,
    );
  }
  while (!isControl) {
    const errors = await submitBatch(
      await Promise.all(Array.from({ length: 1000 }, () => signTransfer(payer, alice, 1n))),
    );
    if (errors.some(({ code, message }) => code === "OVERLOADED" && /holds/.test(message))) break;
  }
  await sleep(2000);
  const batch = [await signTransfer(payer, alice, 100n), await signTransfer(alice, payer, 100n)];
  const describe = (errors) => errors.map((error) => error?.code ?? "receipt").join();
  const [first, second] = [describe(await submitBatch(batch)), describe(await submitBatch(batch))];
  return {
    holds: !second.startsWith("receipt"),
    expected: "the first operation never to spend what the second pays",
    got: `${first}, and after a resend ${second}`,
  };
});
