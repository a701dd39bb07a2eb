// What the caller assumes of `fetch`, against plain HTTP servers.

import assert from "node:assert/strict";
import { once } from "node:events";
import type { RequestListener, ServerResponse } from "node:http";
import { pipeline } from "node:stream/promises";
import { test } from "node:test";
import { setImmediate } from "node:timers/promises";
import { setFlagsFromString } from "node:v8";
import { runInNewContext } from "node:vm";
import { ATTEMPT_TIMEOUT_MS, Caller, createService } from "../src/caller.js";
import { LivenessMonitor } from "../src/liveness.js";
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

test("a call leaves silent gateways before the attempt timeout", async (context) => {
  const silentUrls = await Promise.all([0, 1].map(() => startServer(context, () => undefined)));
  const url = await startServer(context, (_, response) => {
    response.setHeader("content-type", "application/proto").end();
  });
  const failedUrls: string[] = [];
  const caller = new Caller({
    urls: [...silentUrls, url],
    timeoutMs: ATTEMPT_TIMEOUT_MS - 1,
    onRetry: (_, failedUrl) => failedUrls.push(failedUrl),
  });
  await caller.call((service, signal) => service.getNetworkInfo({}, { signal }));
  assert.deepEqual(failedUrls, [silentUrls[0]]);
});

for (const [description, answersProbes] of [
  ["its gateway answers probes", true],
  ["no gateway answers probes", false],
] as const) {
  test(`a slow call is not cancelled while ${description}`, async (context) => {
    const heldResponses: ServerResponse[] = [];
    let probeCount = 0;
    // The call ends at the fourth probe, or without answers at the other gateway's first.
    const handler: RequestListener = (request, response) => {
      response.setHeader("content-type", "application/proto");
      if (request.url?.endsWith("/GetNetworkInfo")) {
        heldResponses.push(response);
        return;
      }
      if (answersProbes) response.end();
      if (++probeCount === (answersProbes ? 4 : 2)) heldResponses[0]?.end();
    };
    const urls = await Promise.all([0, 1].map(() => startServer(context, handler)));
    await new Caller({ urls }).call((service, signal) => service.getNetworkInfo({}, { signal }));
    assert.equal(heldResponses.length, 1);
  });
}

test("a call whose requests delay the probes changes its gateway only once", async (context) => {
  let callCount = 0;
  const startGateway = () => {
    let isBusy = false;
    return startServer(context, (request, response) => {
      response.setHeader("content-type", "application/proto");
      if (request.url?.endsWith("/GetNetworkInfo")) {
        isBusy = true;
        // Longer than the detection of a silent gateway.
        const timer = ++callCount > 1 ? setTimeout(() => response.end(), 3500) : undefined;
        response.on("close", () => {
          clearTimeout(timer);
          isBusy = false;
        });
      } else if (!isBusy) {
        response.end();
      }
    });
  };
  const urls = await Promise.all([startGateway(), startGateway()]);
  await new Caller({ urls }).call((service, signal) => service.getNetworkInfo({}, { signal }));
  assert.equal(callCount, 2);
});

test("a silent remote gateway is left sooner than one on a loopback address", async (context) => {
  context.mock.timers.enable({ apis: ["setTimeout"] });
  const probes = [() => new Promise(() => undefined), () => Promise.resolve()];
  const leftUrls: string[] = [];
  for (const url of ["http://127.0.0.1:1", "https://gateway.test"]) {
    const monitor = new LivenessMonitor(probes, 0, url);
    const listener = () => {
      leftUrls.push(url);
      monitor.removeListener(listener);
    };
    monitor.addListener(listener);
  }
  const advanceTime = async (durationMs: number) => {
    context.mock.timers.tick(durationMs);
    await Promise.resolve();
    return [...leftUrls];
  };
  assert.deepEqual(await advanceTime(150), []);
  assert.deepEqual(await advanceTime(200), ["https://gateway.test"]);
  assert.deepEqual(await advanceTime(1300), ["https://gateway.test", "http://127.0.0.1:1"]);
});

test("a call leaves a silent gateway again after another's retriable error", async (context) => {
  let callCount = 0;
  const silentUrl = await startServer(context, () => undefined);
  const url = await startServer(context, (request, response) => {
    if (request.url?.endsWith("/GetNetworkInfo") && ++callCount === 1) response.statusCode = 503;
    response.setHeader("content-type", "application/proto").end();
  });
  const caller = new Caller({ urls: [silentUrl, url], timeoutMs: ATTEMPT_TIMEOUT_MS - 1 });
  await caller.call((service, signal) => service.getNetworkInfo({}, { signal }));
});

test("a download outlasts its timeout while bytes arrive", async (context) => {
  // Each part is an unknown field of 16,384 bytes. Together they take 7 s.
  const part = Buffer.concat([Buffer.of(0x7a, 0x80, 0x80, 1), Buffer.alloc(16_384)]);
  const url = await startServer(context, (_, response) => {
    response.setHeader("content-type", "application/proto");
    let partCount = 0;
    const timer = setInterval(
      () => (++partCount < 140 ? response.write(part) : response.end()),
      50,
    );
    response.on("close", clearInterval.bind(undefined, timer));
  });
  const caller = new Caller({ urls: [url], timeoutMs: 5000 });
  await caller.call((service, signal) => service.readEpochs({}, { signal }), { isDownload: true });
});

for (const isStream of [false, true]) {
  test(`an oversized ${isStream ? "stream message" : "response"} is refused`, async (context) => {
    const chunk = new Uint8Array(1 << 20);
    const chunkCount = 256;
    let sentCount = 0;
    function* generateBody(): Generator<Uint8Array> {
      // The second header declares all chunks as one message.
      if (isStream) yield new Uint8Array([...EMPTY_ENVELOPE, 0, chunkCount >> 4, 0, 0, 0]);
      for (; sentCount < chunkCount; sentCount++) yield chunk;
    }
    const url = await startServer(context, (_, response) => {
      response.setHeader("content-type", `application/${isStream ? "connect+proto" : "proto"}`);
      pipeline(generateBody, response).catch(() => undefined);
    });
    const service = createService(url, undefined);
    const readStream = async (): Promise<void> => {
      for await (const response of service.subscribeExits({})) assert.ok(response);
    };
    await assert.rejects(isStream ? readStream() : service.getNetworkInfo({}), /exceeds/);
    assert.ok(sentCount < chunkCount, "the client has read the whole body");
  });
}
