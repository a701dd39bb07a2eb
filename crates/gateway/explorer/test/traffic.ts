// Connects to a devnet as Alice, and keeps transfers flowing between its chains.

import { readFile } from "node:fs/promises";
import { join } from "node:path";
import { setTimeout } from "node:timers/promises";
import { Client, generateSecretKey, Wallet } from "@buttonwood/sdk";
import type { Devnet } from "@buttonwood/test-support/devnet";

const TRANSFER_INTERVAL_MS = 200;

export async function connectAlice(devnet: Devnet): Promise<{ client: Client; alice: Wallet }> {
  const secretKey = await readFile(join(devnet.directory, "wallets/alice.key"), "utf8");
  return {
    client: await Client.connect({ urls: devnet.urls, networkId: devnet.networkId }),
    alice: await Wallet.fromSecretKey(secretKey),
  };
}

export async function generateAddress(): Promise<string> {
  return (await Wallet.fromSecretKey(generateSecretKey())).address;
}

/** Pays from chain 0 to chain 1 until the returned function is called, which reports a failure. */
export async function startTraffic(client: Client, alice: Wallet): Promise<() => Promise<void>> {
  const recipient = await generateAddress();
  const output = {
    destination: 1,
    recipient,
    token: "0:0",
    amount: 1n,
    claimMode: "automatic",
  } as const;
  const stopper = new AbortController();
  const sending = (async () => {
    while (!stopper.signal.aborted) {
      await client.submit(
        await client.signAction(alice, 0, { kind: "withdraw", outputs: [output] }),
      );
      await setTimeout(TRANSFER_INTERVAL_MS);
    }
  })();
  return () => {
    stopper.abort();
    return sending;
  };
}
