// SDK-8, P7: only the first server's genesis is compared with the pinned network id. After a failover,
// the errors and balances of a gateway of another network are returned as those of the pinned one.
//
// The client's second URL is a gateway of a second devnet. The first gateway is stopped after it has
// forwarded a payment. The control's second URL is the other gateway of the pinned network.

import { spawnSync } from "node:child_process";
import { join } from "node:path";
import {
  addCleanup,
  getExecutable,
  importSdk,
  isControl,
  runScript,
  sleep,
  startDevnet,
  temporaryDirectory,
} from "../harness/sdk.mjs";

await runScript(async () => {
  const { Client, Stage, Wallet, generateSecretKey } = await importSdk();
  const devnet = await startDevnet(1);
  const runOther = (...args) =>
    spawnSync(
      getExecutable(),
      ["--json", "--devnet", join(temporaryDirectory, "other"), "devnet", ...args],
      { encoding: "utf8" },
    );
  addCleanup(() => runOther("down"));
  const fallbackUrl = isControl
    ? devnet.urls[1]
    : JSON.parse(runOther("up", "--chains", "1").stdout).gateways[0];
  const { networkId } = devnet;
  const urls = [devnet.urls[0], fallbackUrl];
  const client = await Client.connect({ urls, networkId, timeoutMs: 15_000 });
  const observer = await Client.connect({ urls: [devnet.urls[1]], networkId });
  const alice = await devnet.loadWallet("alice");
  const recipient = (await Wallet.fromSecretKey(generateSecretKey())).address;

  // The pause keeps both payments in flight until the gateway is stopped.
  await devnet.runCommand("operator", "pause-chain", "0");
  const [sdkId, commandId] = ["a", "b"].map((digit) => digit.repeat(32));
  const action = { kind: "transfer", recipient, token: "0:0", amount: 5n };
  const signed = await client.signAction(alice, 0, action, { transferId: sdkId });
  const errorPromises = [
    client.submit(signed).then(
      () => undefined,
      (error) => error,
    ),
    devnet
      .runCommand(
        "--url",
        urls.join(),
        "--network",
        networkId,
        "--timeout-seconds",
        "15",
        "transfer",
        "--key",
        devnet.getKeyFile("alice"),
        "--chain",
        "0",
        "--to",
        recipient,
        "--token",
        "0:0",
        "--amount",
        "5base",
        "--id",
        commandId,
      )
      .then(
        () => undefined,
        (error) => JSON.parse(error.stdout).error,
      ),
  ];
  for (const transferId of [sdkId, commandId]) {
    const query = { source: 0, sender: alice.address, transferId };
    for (
      let count = 0;
      (await observer.getTransferStatus(query)).stage !== Stage.COMMITTED;
      count++
    ) {
      if (count > 100) throw new Error(`transfer ${transferId} was not committed`);
      await sleep(100);
    }
  }
  devnet.signalNode("gateway-0", "SIGSTOP");
  addCleanup(() => devnet.signalNode("gateway-0", "SIGCONT"));
  await devnet.runCommand("operator", "resume-chain", "0");

  const errors = await Promise.all(errorPromises);
  const trueBalance = await observer.getBalance(0, recipient, "0:0");
  const readBalance = await client.getBalance(0, recipient, "0:0").catch((error) => error.code);
  const isRefusal = (error) => error?.retriable === false && error.code !== "WRONG_NETWORK";
  const [sdkOutcome, commandOutcome] = errors.map((error) =>
    error ? `${error.code} (retriable=${error.retriable})` : "a receipt",
  );
  return {
    holds:
      !errors.some(isRefusal) && (typeof readBalance === "string" || readBalance === trueBalance),
    expected: `no final refusal of two executed payments, and the balance ${trueBalance} or an error`,
    got: `${sdkOutcome} from submit, ${commandOutcome} from transfer, and the balance ${readBalance}`,
  };
});
