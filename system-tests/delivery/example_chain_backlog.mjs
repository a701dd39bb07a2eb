// OPS-21, BRF-2: the example chain credits one epoch of a source each second, so it falls behind any
// source that pays it in more than one epoch a second.
//
// 40 payments are sent one after another. The control sends them in one withdrawal.

import { execFileSync } from "node:child_process";
import { readdirSync } from "node:fs";
import { join } from "node:path";
import {
  getExecutable,
  importSdk,
  isControl,
  runScript,
  sleep,
  startDevnet,
  startProcess,
  temporaryDirectory,
} from "../harness/sdk.mjs";

const PAYMENT_COUNT = 40;

await runScript(async () => {
  const { Client } = await importSdk();
  const devnet = await startDevnet(1);
  const run = (program, args) =>
    execFileSync(program, args, { cwd: temporaryDirectory, encoding: "utf8", stdio: "pipe" });
  run(getExecutable(), ["member", "request", "--ledger-hash", "0".repeat(64)]);
  await devnet.runCommand(
    "operator",
    "admit-chain",
    "member/request.toml",
    "--output-file",
    "admission.bin",
  );
  const keyDirectory = join(temporaryDirectory, "member/keys");
  const program = `${getExecutable()}-example-chain`;
  const options = [
    "--url",
    devnet.urls[0],
    "--network",
    devnet.networkId,
    "--chain",
    "1",
    "--key-file",
    join(keyDirectory, readdirSync(keyDirectory)[0]),
    "--data-directory",
    join(temporaryDirectory, "example-data"),
  ];
  const example = startProcess(program, [...options, "run"]);

  const client = await Client.connect(devnet);
  const alice = await devnet.loadWallet("alice");
  const output = {
    destination: 1,
    recipient: alice.address,
    token: "0:0",
    amount: 1n,
    claimMode: "automatic",
  };
  const outputLists = isControl
    ? [Array(PAYMENT_COUNT).fill(output)]
    : Array(PAYMENT_COUNT).fill([output]);
  for (const outputs of outputLists)
    await client.submit(await client.signAction(alice, 0, { kind: "withdraw", outputs }));
  await sleep(12_000);
  if (example.exitCode !== null)
    throw new Error(`the example chain exited with code ${example.exitCode}`);
  const creditCount = Number(run(program, [...options, "balance", "0:0"]));
  return {
    holds: creditCount === PAYMENT_COUNT,
    expected: `${PAYMENT_COUNT} credits 12 s after the last debit`,
    got: creditCount,
  };
});
