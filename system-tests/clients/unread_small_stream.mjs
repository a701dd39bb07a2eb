#!/usr/bin/env node
// An HTTP/2 subscription whose client stops reading before 64 KiB keeps its items at the gateway.
// In the control the first message exceeds 64 KiB.

import { connect } from "node:http2";
import { importSdk, isControl, runScript, sleep, startDevnet } from "../harness/sdk.mjs";

const WAIT_MS = 50_000;

await runScript(async () => {
  const { Client } = await importSdk();
  const devnet = await startDevnet(2);
  const client = await Client.connect(devnet);
  const alice = await devnet.loadWallet("alice");
  const output = {
    destination: 1,
    recipient: alice.address,
    token: "0:0",
    amount: 1n,
    claimMode: "manual",
  };
  const outputs = Array.from({ length: isControl ? 1000 : 10 }, () => output);
  await client.submit(await client.signAction(alice, 0, { kind: "withdraw", outputs }));

  const message = Buffer.from(JSON.stringify({ chain: 0, fromHeight: 1 }));
  const session = connect(devnet.urls[0], { settings: { initialWindowSize: 1000 } }).on(
    "error",
    () => undefined,
  );
  const headers = {
    ":method": "POST",
    ":path": "/buttonwood.v1.Buttonwood/SubscribeExits",
    "content-type": "application/connect+json",
  };
  const stream = session.request(headers).on("error", () => undefined);
  stream.end(Buffer.concat([Buffer.of(0, 0, 0, 0, message.length), message]));
  await sleep(WAIT_MS);
  const metrics = await fetch(
    `http://${devnet.readNodeSetting("gateway-0", "monitoring_listen_address")}/metrics`,
  );
  const itemCount = Number(/^buttonwood_api_items_in_flight (\S+)/m.exec(await metrics.text())[1]);
  return {
    holds: itemCount === 0,
    expected: `0 items in flight after ${WAIT_MS} ms without a read`,
    got: `${itemCount}`,
  };
});
