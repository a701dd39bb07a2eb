#!/usr/bin/env node
// After one transfer to a chain that runs other software, the sender's listing of unclaimed transfers
// names that chain as unanswered for ever: the TypeScript SDK yields nothing, and the command exits 4.
// The control admits the chain, and leaves out that transfer.

import { execFileSync } from "node:child_process";
import {
  getExecutable,
  importSdk,
  isControl,
  runScript,
  startDevnet,
  temporaryDirectory,
} from "../harness/sdk.mjs";

await runScript(async () => {
  const { Client, WalletRole } = await importSdk();
  const devnet = await startDevnet(2);
  execFileSync(getExecutable(), ["member", "request", "--ledger-hash", "0".repeat(64)], {
    cwd: temporaryDirectory,
  });
  await devnet.runCommand(
    "operator",
    "admit-chain",
    "member/request.toml",
    "--output-file",
    "admission.bin",
  );
  const client = await Client.connect({ ...devnet, timeoutMs: 10_000 });
  const alice = await devnet.loadWallet("alice");
  async function sendTransfer(destination, claimMode) {
    const output = { destination, recipient: alice.address, token: "0:0", amount: 5n, claimMode };
    await client.submit(await client.signAction(alice, 0, { kind: "withdraw", outputs: [output] }));
  }
  await sendTransfer(1, "manual");
  if (!isControl) await sendTransfer(2, "automatic");

  let [itemCount, outcome] = [0, "ended"];
  try {
    const listing = client.listUnclaimedTransfers({
      chain: 0,
      wallet: alice.address,
      role: WalletRole.SENDER,
    });
    for await (const { destination } of listing) itemCount += Number(destination === 1);
  } catch (error) {
    outcome = `threw ${error.message}`;
  }
  const command = await devnet
    .runCommand("unclaimed", "--chain", "0", "--role", "sender", alice.address)
    .catch((error) => error);
  if (command.code) console.log(command.stdout.trim(), command.stderr.trim());
  return {
    holds: itemCount === 1 && outcome === "ended" && !command.code,
    expected:
      "the sender's listing to yield the 1 manual transfer to chain 1 and end, and `unclaimed` to exit 0",
    got: `exit ${command.code ?? 0}, and a listing that yielded ${itemCount} and ${outcome}`,
  };
});
