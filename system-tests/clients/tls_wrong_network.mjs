#!/usr/bin/env node
// Over `createNetworkFetch`, another network's gateway gives a retriable UNAVAILABLE at the timeout
// instead of the final WRONG_NETWORK. The control uses plain HTTP.

import { importSdk, isControl, runScript, startDevnet } from "../harness/sdk.mjs";

await runScript(async () => {
  const { Client } = await importSdk();
  const { createNetworkFetch } = await importSdk("node");
  const devnet = await startDevnet(2);
  const tlsUrl = await devnet.enableTls();
  const networkId = "07".repeat(32);
  const transport = isControl
    ? { urls: [devnet.urls[0]] }
    : { urls: [tlsUrl], fetch: createNetworkFetch(networkId) };
  const startedAtMs = Date.now();
  const error = await Client.connect({ ...transport, networkId, timeoutMs: 5000 }).catch(
    (error) => error,
  );
  console.log(error.message);
  return {
    holds: error.code === "WRONG_NETWORK",
    expected: "WRONG_NETWORK (retriable: false)",
    got: `${error.code} (retriable: ${error.retriable}) after ${Date.now() - startedAtMs} ms`,
  };
});
