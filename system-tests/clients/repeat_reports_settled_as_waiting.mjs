// API-12: a repeated `transfer --id` exits 0 and says that a settled output waits for a manual claim.
//
// The destination is stopped with SIGSTOP, so the status cannot be read. The command then reports what
// follows from the receipt alone as the current stage. The control does not stop the destination.

import { addCleanup, isControl, runScript, startDevnet } from "../harness/sdk.mjs";

await runScript(async () => {
  const devnet = await startDevnet(2);
  const command = ["transfer", "--key", devnet.getKeyFile("alice"), "--chain", "0", "--manual"];
  command.push("--destination", "1", "--to", (await devnet.loadWallet("bob")).address);
  command.push("--token", "DEV0", "--amount", "1", "--id", "ab".repeat(16));
  await devnet.runCommand(...command);
  await devnet.runCommand("claim", "--source", "0", "--position", "0");
  const { stage } = await devnet.runCommand(...command);
  if (stage !== "settled") throw new Error(`expected the stage settled, got ${stage}`);

  const signalChain = (signal) =>
    [0, 1, 2].forEach((index) => devnet.signalNode(`chain-1-replica-${index}`, signal));
  if (!isControl) signalChain("SIGSTOP");
  addCleanup(() => signalChain("SIGCONT"));
  const report = await devnet.runCommand(...command).catch(({ stdout }) => JSON.parse(stdout));
  const waitingFor = report.outputs?.[0].waiting_for;
  return {
    holds: waitingFor !== "a manual claim",
    expected: "the stage settled, or a report that it is unknown",
    got: `the stage ${report.stage}, waiting for ${waitingFor}, with the error ${report.error?.code}`,
  };
});
