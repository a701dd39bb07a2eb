// SDK-8, sdk/typescript/README.md: `waitForTransfers` returns the statuses of up to 1,000 transfers.
//
// A proxy adds 30 ms to each request, as a gateway in another city does. One transfer has settled, and 999 signings
// have expired, as after an outage. With --control the queries have no `validUntilMs`, so those are `UNKNOWN`.

import { once } from "node:events";
import { createServer } from "node:http";
import { buffer } from "node:stream/consumers";
import {
  addCleanup,
  importSdk,
  isControl,
  runScript,
  sleep,
  startDevnet,
} from "../harness/sdk.mjs";

const ROUND_TRIP_MS = Number(process.argv.find((argument) => /^\d+$/.test(argument)) ?? 30);
const EXPIRED_COUNT = 999;

await runScript(async () => {
  const { Client } = await importSdk();
  const { Stage } = await importSdk("proto");
  const { urls, networkId, ...devnet } = await startDevnet(2);
  const requestCounts = {};
  const proxy = createServer(async (request, response) => {
    const [body, method] = [await buffer(request), request.url.split("/").at(-1)];
    requestCounts[method] = (requestCounts[method] ?? 0) + 1;
    await sleep(ROUND_TRIP_MS);
    const headers = { "content-type": request.headers["content-type"] };
    const reply = await fetch(urls[0] + request.url, { method: "POST", headers, body }).catch(
      () => undefined,
    );
    if (!reply) return response.destroy();
    response.writeHead(reply.status, { "content-type": reply.headers.get("content-type") });
    response.end(await buffer(reply.body));
  });
  await once(proxy.listen(0, "127.0.0.1"), "listening");
  addCleanup(() => proxy.close());
  const client = await Client.connect({
    urls: [`http://127.0.0.1:${proxy.address().port}`],
    networkId,
  });
  const alice = await devnet.loadWallet("alice");
  const output = { destination: 1, recipient: alice.address, token: "0:0", amount: 1n };
  const action = { kind: "withdraw", outputs: [{ ...output, claimMode: "automatic" }] };
  const signed = await client.signAction(alice, 0, action);
  await client.waitForSettlement(await client.submit(signed));
  const sender = { source: 0, sender: alice.address };
  const queries = Array.from({ length: EXPIRED_COUNT }, (_, index) => ({
    ...sender,
    transferId: (index + 1).toString(16).padStart(32, "0"),
    ...(!isControl && { validUntilMs: BigInt(Date.now() - 600_000) }),
  }));
  queries.unshift({ ...sender, transferId: signed.operation.transferId });
  const startedAtMs = performance.now();
  const result = await client.waitForTransfers(queries).catch((error) => error);
  const durationMs = Math.round(performance.now() - startedAtMs);
  console.log(requestCounts);
  const holds = Array.isArray(result) && result[0].stage === Stage.SETTLED;
  const outcome = holds
    ? `${result.length} statuses, the last ${Stage[result.at(-1).stage]},`
    : `${result.code}: ${result.message}`;
  return { holds, expected: "1000 statuses", got: `${outcome} after ${durationMs} ms` };
});
