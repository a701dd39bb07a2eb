// ISO-6: the finished results of one client's waiting SubmitBatch calls hold several times its 256 MiB.
//
// Each batch repeats an executed withdrawal of 1,000 outputs 20 times, and has one operation for chain 1,
// whose replicas are stopped with SIGSTOP. The receipts count toward no limit while it waits for that one.
// The control does not stop chain 1. The script stops sending once the gateway has grown by ABORT_GROWTH_MIB.

import { readFileSync } from "node:fs";
import { request } from "node:http";
import {
  addCleanup,
  importSdk,
  isControl,
  runScript,
  sleep,
  startDevnet,
} from "../harness/sdk.mjs";

const CALL_COUNT = 180;
const CALL_INTERVAL_MS = 65;
const MAX_GROWTH_MIB = 3 * 256;
const ABORT_GROWTH_MIB = 1536;
const CLIENT_ADDRESS = "127.0.41.200";

await runScript(async () => {
  const devnet = await startDevnet(3);
  const { Client, encodeSignedOperation } = await importSdk();
  const client = await Client.connect(devnet);
  const alice = await devnet.loadWallet("alice");
  const payment = { recipient: alice.address, token: "0:0", amount: 1n };
  const outputs = Array(1000).fill({ ...payment, destination: 2, claimMode: "automatic" });
  const withdrawal = await client.signAction(alice, 0, { kind: "withdraw", outputs });
  await client.submit(withdrawal);
  const transfer = await client.signAction(alice, 1, {
    kind: "transfer",
    ...payment,
    token: "1:0",
  });
  const operations = [...Array(20).fill(withdrawal), transfer].map((signed) => ({
    encoded: Buffer.from(encodeSignedOperation(signed)).toString("base64"),
  }));
  const body = Buffer.from(JSON.stringify({ operations }));

  const statusPath = `/proc/${devnet.findNodePid("gateway-0")}/status`;
  const readPeakMib = () => /VmHWM:\s*(\d+)/.exec(readFileSync(statusPath, "utf8"))[1] >> 10;
  const initialMib = readPeakMib();
  const signalChain = (signal) =>
    [0, 1, 2].forEach((index) => devnet.signalNode(`chain-1-replica-${index}`, signal));
  if (!isControl) signalChain("SIGSTOP");
  addCleanup(() => signalChain("SIGCONT"));

  const responseCounts = {};
  let callCount = 0;
  for (; callCount < CALL_COUNT && readPeakMib() - initialMib < ABORT_GROWTH_MIB; callCount++) {
    const headers = { "content-type": "application/json" };
    const options = { method: "POST", headers, localAddress: CLIENT_ADDRESS };
    request(`${devnet.urls[0]}/buttonwood.v1.Buttonwood/SubmitBatch`, options, (response) => {
      responseCounts[response.statusCode] = 1 + (responseCounts[response.statusCode] ?? 0);
      response.on("error", () => {}).resume();
    })
      .on("error", () => {})
      .end(body);
    await sleep(CALL_INTERVAL_MS);
  }
  const growthMib = readPeakMib() - initialMib;
  console.log(`HTTP statuses so far: ${JSON.stringify(responseCounts)}`);
  return {
    holds: growthMib <= MAX_GROWTH_MIB,
    expected: `the gateway to grow by at most ${MAX_GROWTH_MIB} MiB`,
    got: `${growthMib} MiB after ${callCount} calls`,
  };
});
