// P5, OPS-21: ordinary automatic exits stop the example chain for good. It journals an epoch whose witness
// exceeds the 4 MiB of CheckWitness, and then fails on that epoch at every start.
//
// Four sources each send it 21,000 tokens of their own, within their quotas. Then each pays, in one
// withdrawal, the 1,000 that lie deepest in its balance tree. The control pays the 1,000 shallowest.

import { spawnSync } from "node:child_process";
import { readdirSync } from "node:fs";
import { join } from "node:path";
import {
  getExecutable,
  importSdk,
  isControl,
  runScript,
  startDevnet,
  temporaryDirectory,
} from "../harness/sdk.mjs";

const SOURCES = [0, 1, 2, 3];
const EXAMPLE_CHAIN = SOURCES.length;
const LEVEL_COUNT = 20;

await runScript(async () => {
  const { Client } = await importSdk();
  const devnet = await startDevnet(SOURCES.length);
  const runProgram = (program, args) =>
    spawnSync(program, args, { cwd: temporaryDirectory, encoding: "utf8" });
  runProgram(getExecutable(), ["member", "request", "--ledger-hash", "0".repeat(64)]);
  await devnet.runCommand(
    "operator",
    "admit-chain",
    "member/request.toml",
    "--output-file",
    "admission.bin",
  );
  const keyFile = join("member/keys", readdirSync(join(temporaryDirectory, "member/keys"))[0]);
  const options = [
    "--url",
    devnet.urls[0],
    "--network",
    devnet.networkId,
    "--chain",
    String(EXAMPLE_CHAIN),
    "--key-file",
    keyFile,
  ];
  const creditExits = () =>
    runProgram(`${getExecutable()}-example-chain`, [
      ...options,
      "--data-directory",
      "example-data",
      "balance",
      "0:0",
    ]);

  const client = await Client.connect(devnet);
  const alice = await devnet.loadWallet("alice");
  const submitAction = async (chain, action) =>
    client.submit(await client.signAction(alice, chain, action));
  const listIndexes = (offset) =>
    Array.from({ length: 1000 }, (_, group) => (group + 1) * 2 ** LEVEL_COUNT + offset);
  const createToken = (source, index) =>
    submitAction(source, {
      kind: "issue",
      recipient: alice.address,
      operation: { kind: "create", index, amount: 2n, cap: 2n },
    });
  function payTokens(source, indexes) {
    const output = {
      destination: EXAMPLE_CHAIN,
      recipient: alice.address,
      amount: 1n,
      claimMode: "automatic",
    };
    return submitAction(source, {
      kind: "withdraw",
      outputs: indexes.map((index) => ({ ...output, token: `${source}:${index}` })),
    });
  }

  const offsets = [0, ...Array.from({ length: LEVEL_COUNT }, (_, level) => 2 ** level)];
  for (const indexes of offsets.map(listIndexes)) {
    for (const source of SOURCES) {
      await Promise.all(indexes.map((index) => createToken(source, index)));
      await payTokens(source, indexes);
    }
    const { status, stderr } = creditExits();
    if (status !== 0) throw new Error(`the example chain failed during the set-up: ${stderr}`);
  }
  for (const source of SOURCES)
    await payTokens(source, listIndexes(offsets.at(isControl ? -1 : 0)));
  const results = [creditExits(), creditExits(), creditExits()];
  return {
    holds: results.at(-1).status === 0,
    expected: "the example chain to certify further epochs",
    got: `the exit codes ${results.map(({ status }) => status)} from three starts. ${results.at(-1).stderr.split("\n")[0]}`,
  };
});
