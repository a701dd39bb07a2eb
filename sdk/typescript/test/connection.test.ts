// What the caller assumes of `fetch`, against plain HTTP servers.

import assert from "node:assert/strict";
import { once } from "node:events";
import { test } from "node:test";
import { setImmediate } from "node:timers/promises";
import { setFlagsFromString } from "node:v8";
import { runInNewContext } from "node:vm";
import { Caller } from "../src/caller.js";
import { startServer } from "./support.js";

/** A stream message without flags or fields. */
const EMPTY_ENVELOPE = new Uint8Array(5);

async function collectGarbage(): Promise<void> {
  setFlagsFromString("--expose-gc");
  for (let round = 0; round < 3; round++) {
    await setImmediate();
    runInNewContext("gc()");
  }
}

test("abort closes a stream after a garbage collection", { timeout: 30_000 }, async (context) => {
  const closures: Promise<unknown>[] = [];
  const url = await startServer(context, (_, response) => {
    response.setHeader("content-type", "application/connect+proto").write(EMPTY_ENVELOPE);
    closures.push(once(response, "close"));
  });
  const controller = new AbortController();
  const responses = await new Caller({ urls: [url] }).call(async (service) => {
    const stream = service.subscribeExits({}, { signal: controller.signal });
    const iterator = stream[Symbol.asyncIterator]();
    await iterator.next();
    return iterator;
  });
  await collectGarbage();
  controller.abort();
  await assert.rejects(responses.next());
  assert.equal((await Promise.all(closures)).length, 1);
});

test("a redirect is not followed, and the call moves to the next URL", async (context) => {
  const paths: (string | undefined)[] = [];
  const redirectingUrl = await startServer(context, (request, response) => {
    paths.push(request.url);
    response.writeHead(307, { location: "/other" }).end();
  });
  const url = await startServer(context, (_, response) => {
    response.setHeader("content-type", "application/proto").end();
  });
  await new Caller({ urls: [redirectingUrl, url] }).call((service) => service.getNetworkInfo({}));
  assert.deepEqual(paths, ["/buttonwood.v1.Buttonwood/GetNetworkInfo"]);
});
