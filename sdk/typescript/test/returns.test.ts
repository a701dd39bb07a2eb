// Returns and wallet states, against a real network and against servers that lie about them.

import assert from "node:assert/strict";
import { after, test } from "node:test";
import { startDevnet } from "@buttonwood/test-support/devnet";
import {
  type Action,
  ButtonwoodError,
  Client,
  type Output,
  ReturnReason,
  Stage,
  verifyClaimReceipt,
  verifyOperationReceipt,
  verifyReturnReceipt,
  Wallet,
} from "../src/index.js";
import type { GetTransferStatusResponse as Status } from "../src/proto.js";
import {
  createProxyHandler,
  generateAddress,
  iterateMutations,
  type Overrides,
  readAliceSecretKey,
  refuseCall,
  startServer,
} from "./support.js";

const devnet = await startDevnet(2);
after(devnet.stop);
const client = await Client.connect(devnet);
const alice = await Wallet.fromSecretKey(await readAliceSecretKey(devnet));
const [blocked, unopened] = [await generateAddress(), await generateAddress()];

function buildOutput(recipient: string, terms: Partial<Output> = {}): Output {
  const payment = { recipient, token: "0:0", amount: 3n, returnable: true, ...terms };
  return { ...payment, destination: 1, claimMode: "automatic" };
}

async function submitAction(chain: number, action: Action) {
  const signed = await client.signAction(alice, chain, action);
  const query = { source: chain, sender: alice.address, transferId: signed.operation.transferId };
  return { signed, query, receipt: await client.submit(signed) };
}

await submitAction(1, { kind: "setWallet", wallet: blocked, state: "blocked" });
await submitAction(1, { kind: "requireOpenWallets", isRequired: false });
const outputs = [
  buildOutput(unopened),
  buildOutput(blocked, { lifetimeSeconds: 600, reference: "A-1" }),
];
const { signed, query, receipt } = await submitAction(0, { kind: "withdraw", outputs });
const [creditedExit, returnedExit] = receipt.exits;
const failure: unknown = await client.waitForSettlement(receipt).catch((error: unknown) => error);
assert.ok(failure instanceof ButtonwoodError && failure.returnReceipt, String(failure));
assert.ok(creditedExit && returnedExit);
const { returnReceipt } = failure;

test("a wait, a claim and a status report a return with its receipt", async () => {
  assert.deepEqual([failure.code, failure.retriable], ["TRANSFER_RETURNED", false]);
  assert.deepEqual(returnReceipt.exit, returnedExit);
  assert.equal(returnReceipt.reason, ReturnReason.BLOCKED_RECIPIENT);
  await assert.rejects(client.claimExit(returnedExit), { returnReceipt });
  assert.equal(await client.getClaim(returnedExit), undefined);
  const status = await client.getTransferStatus(query);
  assert.deepEqual(
    [status, ...status.outputs].map(({ stage }) => stage),
    [Stage.RETURNED, Stage.SETTLED, Stage.RETURNED],
  );
  assert.deepEqual(await client.getWalletStates(1, [blocked, unopened]), {
    states: ["blocked", "unopened"],
    requiresOpenWallets: false,
  });
});

test("the destination's deposits omit a returned exit, and the source's have its return", async () => {
  const recipients: string[] = [];
  for await (const { height, deposits } of client.subscribeDeposits({ chain: 1, fromHeight: 1n })) {
    recipients.push(...deposits.map(({ recipient }) => recipient));
    if (height >= returnReceipt.certificate.header.height && recipients.length > 0) break;
  }
  assert.deepEqual(recipients, [unopened]);
  for await (const { deposits } of client.subscribeDeposits({ chain: 0, fromHeight: 1n })) {
    if (!deposits[0]) continue;
    assert.deepEqual(deposits[0], {
      ...deposits[0],
      recipient: alice.address,
      amount: 3n,
      reference: "A-1",
      returnOf: { position: returnedExit.position, reason: ReturnReason.BLOCKED_RECIPIENT },
    });
    break;
  }
});

test("an altered return receipt is refused, and none proves a credit", () => {
  const expected = { code: "VERIFICATION_FAILED" };
  assert.throws(() => verifyClaimReceipt(client.registry, returnReceipt.encoded), expected);
  for (const mutation of iterateMutations(returnReceipt.encoded)) {
    assert.throws(() => verifyReturnReceipt(client.registry, mutation), expected);
  }
});

test("a receipt is for no withdrawal with other terms", () => {
  for (const [index, terms] of [
    [0, { returnable: false }],
    [0, { lifetimeSeconds: 600 }],
    [1, { lifetimeSeconds: 601 }],
    [1, { lifetimeSeconds: undefined }],
  ] as const) {
    const changed = outputs.map((output, rank) =>
      rank === index ? { ...output, ...terms } : output,
    );
    const action = { kind: "withdraw", outputs: changed } as const;
    const other = { ...signed, operation: { ...signed.operation, action } };
    assert.throws(() => verifyOperationReceipt(client.registry, receipt.encoded, other), {
      code: "VERIFICATION_FAILED",
    });
  }
});

test("a lifetime without returnable is never signed", async () => {
  const invalid = [buildOutput(unopened, { returnable: false, lifetimeSeconds: 600 })];
  await assert.rejects(client.signAction(alice, 0, { kind: "withdraw", outputs: invalid }), {
    code: "INVALID_ARGUMENT",
  });
});

test("a server cannot pass a credit off as returned, or a return as settled", async (context) => {
  const alterStatus =
    (alter: (status: Status) => void): Overrides =>
    (upstream) => ({
      async getTransferStatus(request) {
        const status = await upstream.getTransferStatus(request);
        alter(status);
        return status;
      },
    });
  const lies = [
    () => ({ getTransferStatus: () => refuseCall("TRANSFER_RETURNED", false) }),
    alterStatus((status) => (status.stage = Stage.SETTLED)),
    alterStatus((status) => status.outputs.copyWithin(0, 1)),
  ];
  for (const lie of lies) {
    const urls = [await startServer(context, createProxyHandler(devnet, lie))];
    const misled = await Client.connect({ networkId: devnet.networkId, urls, timeoutMs: 3000 });
    await assert.rejects(misled.getTransferStatus(query), { code: "INVALID_RESPONSE" });
  }
});
