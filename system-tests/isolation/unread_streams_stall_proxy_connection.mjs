// Behind a proxy that multiplexes its clients onto one HTTP/2 connection, one client's unread
// `SubmitStream`s use up that connection's flow-control window, and other clients get no answer.
//
// The script is that proxy: it names each client in `X-Forwarded-For`. The control reads the responses.

import { once } from "node:events";
import { appendFileSync } from "node:fs";
import { connect } from "node:http2";
import { join } from "node:path";
import { addCleanup, callJson, isControl, runScript, sleep, startDevnet } from "../harness/sdk.mjs";

const STREAM_COUNT = 12;
/** Each round sends about 250 KB on each stream, whose window is 2 MiB. */
const MAX_ROUND_COUNT = 40;
const ANSWER_TIMEOUT_MS = 10_000;

function openCall(session, method, contentType, clientAddress) {
  const headers = {
    ":method": "POST",
    ":path": `/buttonwood.v1.Buttonwood/${method}`,
    "content-type": contentType,
    "x-forwarded-for": clientAddress,
  };
  return session.request(headers).on("error", () => {});
}

/** Returns one Connect stream message whose operations the gateway refuses by itself. */
function buildMessage() {
  const operations = Array(500).fill({ encoded: "A".repeat(500) });
  const body = Buffer.from(JSON.stringify({ operations }));
  const prefix = Buffer.alloc(5);
  prefix.writeUInt32BE(body.length, 1);
  return Buffer.concat([prefix, body]);
}

await runScript(async () => {
  const devnet = await startDevnet(2);
  const url = devnet.urls[1];
  const settings = '\n[gateway]\ntrusted_proxies = ["127.0.0.1/32"]\n';
  appendFileSync(join(devnet.directory, "nodes/gateway-1/node.toml"), settings);
  const oldPid = devnet.findNodePid("gateway-1");
  devnet.signalNode("gateway-1", "SIGKILL");
  const isRestarted = async () =>
    (devnet.findNodePid("gateway-1") ?? oldPid) !== oldPid &&
    (await callJson(url, "SubmitBatch", {}).catch(() => undefined));
  while (!(await isRestarted())) await sleep(100);

  const session = connect(url, { maxSessionMemory: 1000 }).on("error", () => {});
  addCleanup(() => session.destroy());
  await once(session, "remoteSettings");
  // Only a stream's own window limits its responses.
  session.setLocalWindowSize(2 ** 30);
  const streams = Array.from({ length: STREAM_COUNT }, () =>
    openCall(session, "SubmitStream", "application/connect+json", "192.0.2.1"),
  );
  if (isControl) streams.forEach((stream) => stream.resume());

  const message = buildMessage();
  let isAnswered = true;
  for (let round = 0; isAnswered && round < MAX_ROUND_COUNT; round++) {
    const writes = streams.map((stream) => new Promise((done) => stream.write(message, done)));
    await Promise.race([Promise.all(writes), sleep(1000)]);
    const call = openCall(session, "SubmitBatch", "application/json", "192.0.2.2");
    const response = once(call.resume().end("{}"), "response").then(() => true);
    isAnswered = await Promise.race([response, sleep(ANSWER_TIMEOUT_MS, false)]);
  }
  // Throws if the gateway itself is down.
  await callJson(url, "SubmitBatch", {});
  return {
    holds: isAnswered,
    expected: "an answer for the other client",
    got: isAnswered ? "an answer" : "no answer on the proxy's connection",
  };
});
