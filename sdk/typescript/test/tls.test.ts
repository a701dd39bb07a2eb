// A gateway's self-signed certificate, verified from the network id.

import assert from "node:assert/strict";
import { once } from "node:events";
import { appendFile } from "node:fs/promises";
import { type AddressInfo, connect, createServer } from "node:net";
import { join } from "node:path";
import { pipeline } from "node:stream";
import { after, test } from "node:test";
import { startDevnet } from "@buttonwood/test-support/devnet";
import { Client, Wallet } from "../src/index.js";
import { createNetworkFetch } from "../src/node.js";
import { buildWithdrawal, generateAddress, readAliceSecretKey } from "./support.js";

const devnet = await startDevnet(2);
after(devnet.stop);

test("only a server of the pinned network is trusted, at its own address", async () => {
  const { networkId, directory, urls } = devnet;
  const configPath = join(directory, "nodes/gateway-0/node.toml");
  await appendFile(configPath, "\n[gateway]\nself_signed_tls = true\n");
  await devnet.killNode("gateway-0");
  const url = new URL(String(urls[0]).replace("http:", "https:"));

  const fetch = createNetworkFetch(networkId);
  const client = await Client.connect({ urls: [url.origin], networkId, fetch });
  const alice = await Wallet.fromSecretKey(await readAliceSecretKey(devnet));
  const action = buildWithdrawal(await generateAddress(), [1n]);
  const receipt = await client.submit(await client.signAction(alice, 0, action));
  assert.equal((await client.waitForSettlement(receipt)).length, 1);

  await assert.rejects(createNetworkFetch("07".repeat(32))(url.href), /the genesis is of network/);
  const proxy = createServer((socket) => {
    pipeline(socket, connect(Number(url.port), url.hostname), socket, () => socket.destroy());
  });
  await once(proxy.listen(0, "127.0.0.2").unref(), "listening");
  const proxyUrl = `https://127.0.0.2:${(proxy.address() as AddressInfo).port}`;
  await assert.rejects(fetch(proxyUrl), /is of the node at/);
});
