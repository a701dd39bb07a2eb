// A proxy stands for a gateway that lies about final errors and balances.

import assert from "node:assert/strict";
import { after, test, type TestContext } from "node:test";
import { startDevnet } from "@buttonwood/test-support/devnet";
import { Client, generateSecretKey, Wallet } from "../src/index.js";
import { Stage } from "../src/proto.js";
import {
  buildWithdrawal,
  createProxyHandler,
  type Overrides,
  readAliceSecretKey,
  refuseCall,
  startServer,
} from "./support.js";

const devnet = await startDevnet(2);
after(devnet.stop);
const client = await Client.connect(devnet);
const alice = await Wallet.fromSecretKey(await readAliceSecretKey(devnet));
const FORGED = { code: "INSUFFICIENT_BALANCE", message: "forged", retriable: false };
const UNVERIFIED = { code: "INVALID_RESPONSE", retriable: true };

async function connectThroughProxy(context: TestContext, override: Overrides): Promise<Client> {
  const urls = [await startServer(context, createProxyHandler(devnet, override))];
  return Client.connect({ networkId: devnet.networkId, urls, timeoutMs: 5000 });
}

function signPayment(wallet: Wallet) {
  return client.signAction(wallet, 0, buildWithdrawal(alice.address, [1n]));
}

const submitBatch = () => ({ results: [{ error: FORGED }] });

test("an operation with a forged final error gets its receipt", async (context) => {
  const proxied = await connectThroughProxy(context, () => ({ submitBatch }));
  const signed = await signPayment(alice);
  const [receipt, repeated] = [await proxied.submit(signed), await client.submit(signed)];
  assert.deepEqual(receipt.encoded, repeated.encoded);
});

test("a final error needs the chain's signature on its operation, code and nonce", async (context) => {
  const unfunded = await signPayment(await Wallet.fromSecretKey(generateSecretKey()));
  let refused = new Uint8Array() as Uint8Array;
  const honest = await connectThroughProxy(context, (upstream) => ({
    confirmOperation: (request) => {
      refused = request.encoded;
      return upstream.confirmOperation(request);
    },
  }));
  const refusal = { code: FORGED.code, retriable: false };
  await assert.rejects(honest.submit(unfunded), { ...refusal, message: /token 0:0/ });
  await assert.rejects(honest.submit(unfunded), { ...refusal, message: /valid_until_ms=/ });

  const lies: Overrides[] = [
    () => ({ confirmOperation: () => ({ error: FORGED }) }),
    () => ({ confirmOperation: () => refuseCall(FORGED.code, false) }),
    (upstream) => ({
      confirmOperation: (request) => upstream.confirmOperation({ ...request, encoded: refused }),
    }),
  ];
  for (const lie of lies) {
    const proxied = await connectThroughProxy(context, (it) => ({ submitBatch, ...lie(it) }));
    await assert.rejects(proxied.submit(await signPayment(alice)), UNVERIFIED);
  }
  for (const [answerNonce, code] of [["00".repeat(16)], [undefined, "EXPIRED"]]) {
    const proxied = await connectThroughProxy(context, (upstream) => ({
      confirmOperation: async (request) => {
        const altered = { ...request, answerNonce: answerNonce ?? request.answerNonce };
        const response = await upstream.confirmOperation(altered);
        if (response.error && code !== undefined) response.error.code = code;
        return response;
      },
    }));
    await assert.rejects(proxied.submit(unfunded), UNVERIFIED);
  }
  const narrowing = await connectThroughProxy(context, (upstream) => ({
    confirmOperation: (request) => upstream.confirmOperation({ ...request, refuseUntilMs: 0n }),
  }));
  await assert.rejects(narrowing.submit(unfunded), UNVERIFIED);
});

test("signed balances cannot be altered, or taken from another request", async (context) => {
  const wallets = [alice.address];
  const signed = await client.getSignedBalances(0, wallets);
  assert.deepEqual(signed.wallets, (await client.getBalances(0, wallets)).wallets);
  const lies: Overrides[] = [
    ...[{ answerNonce: "" }, { answerNonce: "00".repeat(16) }, { chain: 1 }, { token: "1:0" }].map(
      (change): Overrides =>
        (upstream) => ({
          getBalances: (request) => upstream.getBalances({ ...request, ...change }),
        }),
    ),
    (upstream) => ({
      getBalances: async (request) => {
        const response = await upstream.getBalances(request);
        for (const balance of response.wallets[0]?.balances ?? []) balance.amount = "1";
        return response;
      },
    }),
  ];
  for (const lie of lies) {
    const proxied = await connectThroughProxy(context, lie);
    await assert.rejects(proxied.getSignedBalances(0, wallets), UNVERIFIED);
  }
});

test("the stage EXPIRED needs the chain's signature on the unused id", async (context) => {
  const signed = await signPayment(alice);
  await client.submit(signed);
  const { transferId } = signed.operation;
  const executed = { source: 0, sender: alice.address, transferId, validUntilMs: 1n };
  const unused = { ...executed, transferId: "ab".repeat(16) };
  assert.equal((await client.getTransferStatus(unused)).stage, Stage.EXPIRED);

  const getTransferStatus = () => ({ stage: Stage.EXPIRED });
  const lying = await connectThroughProxy(context, () => ({ getTransferStatus }));
  const substituting = await connectThroughProxy(context, (upstream) => ({
    getTransferStatus,
    proveOperations: (request) =>
      upstream.proveOperations({ ...request, transferIds: [unused.transferId] }),
  }));
  await Promise.all([
    assert.rejects(lying.getTransferStatus(executed), UNVERIFIED),
    assert.rejects(lying.getTransferStatus({ ...unused, validUntilMs: 2n ** 62n }), UNVERIFIED),
    assert.rejects(substituting.getTransferStatus(executed), UNVERIFIED),
  ]);
});

test("a wait makes one look-up for each source and sender, and checks every EXPIRED", async (context) => {
  const signed = await signPayment(alice);
  await client.waitForSettlement(await client.submit(signed));
  const { transferId } = signed.operation;
  const executed = { source: 0, sender: alice.address, transferId, validUntilMs: 1n };
  const otherSender = (await Wallet.fromSecretKey(generateSecretKey())).address;
  const unused = { ...executed, transferId: "cd".repeat(16) };
  const expired = [
    unused,
    { ...executed, source: 1 },
    { ...executed, sender: otherSender },
    { ...unused, transferId: "ef".repeat(16) },
    unused,
  ];
  const lookups = new Set<string>();
  const counting = await connectThroughProxy(context, (upstream) => ({
    proveOperations: (request) => {
      const { source, sender, transferIds } = request;
      lookups.add([source, sender, transferIds.length].join());
      return upstream.proveOperations(request);
    },
  }));
  const results = await counting.waitForTransfers([executed, ...expired]);
  assert.deepEqual(
    results.map((result) => ("code" in result ? result.code : result.stage)),
    [Stage.SETTLED, ...expired.map(() => Stage.EXPIRED)],
  );
  assert.deepEqual(
    lookups,
    new Set([`0,${alice.address},3`, `1,${alice.address},1`, `0,${otherSender},1`]),
  );

  const lying = await connectThroughProxy(context, () => ({
    waitForSettlement: ({ transfers }) => ({
      results: transfers.map(() => ({ status: { stage: Stage.EXPIRED } })),
    }),
  }));
  await Promise.all(
    [executed, { ...unused, validUntilMs: 2n ** 62n }].map((unexpired) =>
      assert.rejects(lying.waitForTransfers([...expired, unexpired]), UNVERIFIED),
    ),
  );
});
