// The command line, and so the Rust SDK, through a proxy that stands for a stale or lying gateway.

import assert from "node:assert/strict";
import { once } from "node:events";
import { stat, writeFile } from "node:fs/promises";
import { createServer } from "node:http2";
import type { AddressInfo } from "node:net";
import { join } from "node:path";
import { after, test, type TestContext } from "node:test";
import { EXECUTABLE, runProgram, startDevnet } from "@buttonwood/test-support/devnet";
import { waitUntil } from "@buttonwood/test-support/wait";
import { Client, generateSecretKey, Wallet } from "../src/index.js";
import { hashExit } from "../src/protocol/hashes.js";
import { operationReceiptBodyCoder, receiptCoder } from "../src/protocol/schema.js";
import { createProxyHandler, generateAddress, type Overrides, refuseCall } from "./support.js";

const devnet = await startDevnet(2);
after(devnet.stop);
const KEY = ["--key", join(devnet.directory, "wallets/alice.key")];

async function startProxy(context: TestContext, override: Overrides): Promise<string[]> {
  const server = createServer(createProxyHandler(devnet, override) as never);
  await once(server.listen(0, "127.0.0.1"), "listening");
  context.after(() => server.close());
  return ["--url", `http://127.0.0.1:${(server.address() as AddressInfo).port}`];
}

/** Starts two proxies. `isStale` holds for the one that calls it first. */
async function startProxyPair(
  context: TestContext,
  override: (isStale: () => boolean) => Overrides,
): Promise<string[]> {
  let staleIndex: number | undefined;
  const proxies = [0, 1].map((index) =>
    startProxy(
      context,
      override(() => (staleIndex ??= index) === index),
    ),
  );
  return (await Promise.all(proxies)).flat();
}

test("a receipt that omits an exit does not make a payout's row unpaid", async (context) => {
  const recipient = await generateAddress();
  const rows = [
    "destination,recipient,token,amount",
    `1,${recipient},DEV0,1`,
    `1,${recipient},DEV0,2`,
  ];
  await writeFile(join(devnet.temporaryDirectory, "a.csv"), rows.join("\n"));
  const payout = ["transfer", ...KEY, "--chain", "0", "--file", "a.csv", "--name", "june"];
  await devnet.runCommand(...payout);
  const urls = await startProxy(context, (upstream) => ({
    async getReceipt(request) {
      const response = await upstream.getReceipt(request);
      if (response.encoded.length === 0) return response;
      const { certificate, body } = receiptCoder.decode(response.encoded);
      const original = operationReceiptBodyCoder.decode(body).inclusion;
      const [first, second] = original.kind === "exits" ? original.exits : [];
      if (!first || !second) return response;
      const inclusion = { kind: "exits" as const, exits: [first], proof: [hashExit(second)] };
      return {
        encoded: receiptCoder.encode({
          certificate,
          body: operationReceiptBodyCoder.encode({ inclusion }),
        }),
      };
    },
  }));
  const dryRun = devnet.runCommand(...payout, ...urls, "--dry-run");
  await assert.rejects(dryRun, { code: 4, stdout: /INVALID_RESPONSE.*omits some/ });
});

test("only a finished payout is answered without a confirmed registry", async (context) => {
  const recipient = await generateAddress();
  const writeRow = (token: string) =>
    writeFile(
      join(devnet.temporaryDirectory, "b.csv"),
      `destination,recipient,token,amount\n1,${recipient},${token},1`,
    );
  const payout = ["transfer", ...KEY, "--chain", "0", "--file", "b.csv", "--name", "july"];
  await writeRow("DEV0");
  await devnet.runCommand(...payout);
  const urls = await startProxy(context, (upstream) => ({
    getNetworkInfo: async (request) => ({
      ...(await upstream.getNetworkInfo(request)),
      encodedCheckpoint: new Uint8Array(),
    }),
  }));
  const report = await devnet.runCommand(...payout, ...urls);
  assert.equal((report as { settled_count: number }).settled_count, 1);
  // The latest registry may list this symbol.
  await writeRow("UNKNOWN");
  await assert.rejects(devnet.runCommand(...payout, ...urls, "--timeout-seconds", "3"), {
    code: 4,
  });
});

test("a policy change keeps a token that the first gateway does not know", async (context) => {
  await devnet.runCommand(
    ..."operator list-token 0:7 --symbol NEW --decimals 0 --force".split(" "),
  );
  const urls = await startProxyPair(context, (isStale) => (upstream) => ({
    async getNetworkInfo(request) {
      const info = await upstream.getNetworkInfo(request);
      return isStale()
        ? { ...info, encodedRegistryEntries: [], encodedCheckpoint: new Uint8Array() }
        : info;
    },
  }));
  const report = await devnet.runCommand(
    "policy",
    "set",
    "--chain",
    "1",
    "--refuse",
    "DEV1",
    ...KEY,
    ...urls,
  );
  assert.deepEqual((report as { accepted_tokens: string[] }).accepted_tokens, ["DEV0", "NEW"]);
});

test("a search asks the next gateway for an incomplete page", async (context) => {
  const unansweredChains = [{ chain: 1, error: { code: "UNAVAILABLE", retriable: true } }];
  const urls = await startProxyPair(context, (isStale) => () => ({
    findWallet: () => (isStale() ? { unansweredChains } : { chains: [1] }),
  }));
  const report = await devnet.runCommand("find-wallet", await generateAddress(), ...urls);
  assert.deepEqual((report as { chains: number[] }).chains, [1]);
});

test("a search prints its earlier pages if a later one fails", async (context) => {
  const urls = await startProxy(context, () => ({
    findWallet: ({ pageToken }) =>
      pageToken ? refuseCall("UNKNOWN_CHAIN", true) : { chains: [1], nextPageToken: "next" },
  }));
  const search = devnet.runCommand("find-wallet", await generateAddress(), ...urls);
  await assert.rejects(search, { code: 4, stdout: /"chains":\[1\],"next_page_token":"next"/ });
});

test("each request names the pinned network", async (context) => {
  const urls = await startProxy(context, () => ({
    findWallet: (_, { requestHeader }) => ({
      chains: requestHeader.get("buttonwood-network") === devnet.networkId ? [1] : [],
    }),
  }));
  const report = await devnet.runCommand(
    "find-wallet",
    await generateAddress(),
    "--network",
    devnet.networkId,
    ...urls,
  );
  assert.deepEqual((report as { chains: number[] }).chains, [1]);
});

test("the files of an export that spans a key rotation reconcile", async (context) => {
  const added = await devnet.runCommand("add-key", "aggregator", "--key-file", "next.key");
  const partialPath = join(devnet.temporaryDirectory, "exports/chain-0-from-1.export.partial");
  async function rotateKey(): Promise<void> {
    const hasHeader = () =>
      stat(partialPath).then(
        ({ size }) => size > 0,
        () => false,
      );
    await waitUntil("the download of chain 0", hasHeader);
    const { public_key: publicKey } = added as { public_key: string };
    await devnet.runCommand("operator", "rotate-key", "aggregator", "--public-key", publicKey);
  }
  let rotation: Promise<void> | undefined;
  const urls = await startProxy(context, (upstream) => ({
    async getCertificate(request) {
      if (request.chain === 1) await (rotation ??= rotateKey());
      return upstream.getCertificate(request);
    },
  }));
  await devnet.runCommand("export", "--all-chains", "--output-directory", "exports", ...urls);
  await devnet.runCommand("reconcile", "exports");
});

test("exit code 3 with --id also holds for an earlier signing with a later time", async (context) => {
  const client = await Client.connect(devnet);
  const earlierInfo = await client.callUnverified((service) => service.getNetworkInfo({}));
  const [secretKey, recipient] = [generateSecretKey(), await generateAddress()];
  const payer = await Wallet.fromSecretKey(secretKey);
  const keyFile = join(devnet.temporaryDirectory, "payer.key");
  await writeFile(keyFile, secretKey, { mode: 0o600 });
  const payment = ["transfer", "--chain", "0", "--token", "DEV0"];
  const fundPayer = () =>
    devnet.runCommand(...payment, ...KEY, "--to", payer.address, "--amount", "1base");
  await fundPayer();
  await client.refreshRegistry();
  const action = { kind: "transfer", recipient, token: "0:0", amount: 2n } as const;
  const delayed = await client.signAction(payer, 0, action);
  let readCount = 0;
  const urls = await startProxy(context, (upstream) => ({
    getNetworkInfo: (request) =>
      readCount++ === 0 ? earlierInfo : upstream.getNetworkInfo(request),
    submitStream: () => refuseCall("UNAVAILABLE", true),
  }));
  urls.push("--url", devnet.urls.join());
  const repeat = ["--key", keyFile, "--to", recipient, "--id", delayed.operation.transferId];
  await assert.rejects(devnet.runCommand(...payment, ...repeat, "--amount", "2base", ...urls), {
    code: 3,
  });
  await fundPayer();
  await assert.rejects(client.submit(delayed), { code: "INSUFFICIENT_BALANCE" });
});

test("a search is incomplete without a chain that only a stale registry calls closed", async (context) => {
  await devnet.runCommand("operator", "close-chain", "1");
  const client = await Client.connect(devnet);
  const staleInfo = await client.callUnverified((service) => service.getNetworkInfo({}));
  await devnet.runCommand("operator", "resume-chain", "1");
  const unansweredChains = [{ chain: 1, error: { code: "UNAVAILABLE", retriable: true } }];
  const urls = await startProxy(context, () => ({
    getNetworkInfo: () => staleInfo,
    findWallet: () => ({ unansweredChains }),
  }));
  await assert.rejects(devnet.runCommand("find-wallet", await generateAddress(), ...urls), {
    code: 4,
  });
});

test("a repeated check of a witness fetches no retirement proof again", async (context) => {
  async function createKey(...command: string[]): Promise<string> {
    return ((await devnet.runCommand(...command)) as { public_key: string }).public_key;
  }
  const chainKey = await createKey("member", "request", "--ledger-hash", "0".repeat(64));
  await devnet.runCommand(
    ..."operator admit-chain member/request.toml --output-file a.bin".split(" "),
  );
  const output = `2,${await generateAddress()},DEV0,1`;
  await devnet.runCommand("transfer", ...KEY, "--chain", "0", "--output", output);
  const nextKey = await createKey("add-key", "aggregator", "--key-file", "hub.key");
  await devnet.runCommand("operator", "rotate-key", "aggregator", "--public-key", nextKey);
  let [proofCount, hasRefused] = [0, false];
  const urls = await startProxy(context, (upstream) => ({
    async getRetirementProof(request) {
      const response = await upstream.getRetirementProof(request);
      proofCount++;
      return response;
    },
    checkWitness(request) {
      if (proofCount === 0 || hasRefused) return upstream.checkWitness(request);
      hasRefused = true;
      return refuseCall("UNAVAILABLE", true);
    },
  }));
  const options = `--chain 2 --key-file member/keys/${chainKey}.key --data-directory example balance 0:0`;
  await waitUntil("an epoch with the claim", async () => {
    await runProgram(
      `${EXECUTABLE}-example-chain`,
      [...urls, "--network", devnet.networkId, ...options.split(" ")],
      { cwd: devnet.temporaryDirectory, timeout: 120_000 },
    );
    return hasRefused;
  });
  assert.equal(proofCount, 1);
});
