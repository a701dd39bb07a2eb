// ISO-6: one client's waiting GetTransferStatus calls hold several times its 256 MiB.
//
// A settled withdrawal has 999 outputs to an external chain and one to chain 1, whose replicas are
// then stopped with SIGSTOP. Each status call waits for chain 1, counts as 1 item and 150 bytes, and
// holds the receipt and 999 results. The control asks about a withdrawal with one output to each.
// The script stops sending once the gateway has grown by ABORT_GROWTH_MIB.

import { readFileSync } from "node:fs";
import { connect } from "node:http2";
import { connect as connectSocket } from "node:net";
import {
  addCleanup,
  importSdk,
  isControl,
  runScript,
  sleep,
  startDevnet,
} from "../harness/sdk.mjs";
import { execFileSync } from "node:child_process";
import { getExecutable, temporaryDirectory } from "../harness/sdk.mjs";

const CALLS_PER_SECOND = 600;
const DURATION_SECONDS = 14;
const MAX_GROWTH_MIB = 3 * 256;
const ABORT_GROWTH_MIB = 1536;
const CLIENT_ADDRESS = "127.0.41.200";

await runScript(async () => {
  const devnet = await startDevnet(2);
  const { Client } = await importSdk();
  execFileSync(getExecutable(), ["member", "request", "--ledger-hash", "0".repeat(64)], {
    cwd: temporaryDirectory,
  });
  await devnet.runCommand(
    "operator",
    "admit-chain",
    "member/request.toml",
    "--output-file",
    "a.bin",
  );
  const client = await Client.connect(devnet);
  const alice = await devnet.loadWallet("alice");
  const outputs = Array.from({ length: isControl ? 2 : 1000 }, (_, index) => ({
    destination: index === 0 ? 1 : 2,
    recipient: alice.address,
    token: "0:0",
    amount: 1n,
    claimMode: "automatic",
  }));
  const signed = await client.signAction(alice, 0, { kind: "withdraw", outputs });
  await client.submit(signed);
  const query = { source: 0, sender: alice.address, transferId: signed.operation.transferId };
  await client.getTransferStatus(query);

  const statusPath = `/proc/${devnet.findNodePid("gateway-0")}/status`;
  const readPeakMib = () => /VmHWM:\s*(\d+)/.exec(readFileSync(statusPath, "utf8"))[1] >> 10;
  const initialMib = readPeakMib();
  const signalChain = (signal) =>
    [0, 1, 2].forEach((index) => devnet.signalNode(`chain-1-replica-${index}`, signal));
  signalChain("SIGSTOP");
  addCleanup(() => signalChain("SIGCONT"));

  const { hostname: host, port } = new URL(devnet.urls[0]);
  const session = connect(devnet.urls[0], {
    maxSessionMemory: 200,
    createConnection: () => connectSocket({ host, port, localAddress: CLIENT_ADDRESS }),
  });
  addCleanup(() => session.destroy());
  const responseCounts = {};
  let callCount = 0;
  while (callCount < CALLS_PER_SECOND * DURATION_SECONDS) {
    if (readPeakMib() - initialMib > ABORT_GROWTH_MIB) break;
    for (let index = 0; index < CALLS_PER_SECOND / 10; index++, callCount++) {
      const path = "/buttonwood.v1.Buttonwood/GetTransferStatus";
      session
        .request({ ":method": "POST", ":path": path, "content-type": "application/json" })
        .on(
          "response",
          ({ ":status": code }) => (responseCounts[code] = 1 + (responseCounts[code] ?? 0)),
        )
        .on("error", () => {})
        .resume()
        .end(JSON.stringify(query));
    }
    await sleep(100);
  }
  const growthMib = readPeakMib() - initialMib;
  console.log(`${callCount} calls; HTTP statuses so far: ${JSON.stringify(responseCounts)}`);
  return {
    holds: growthMib <= MAX_GROWTH_MIB,
    expected: `the gateway to grow by at most ${MAX_GROWTH_MIB} MiB`,
    got: `${growthMib} MiB after ${callCount} calls`,
  };
});
