// The client against a real devnet, directly and through a proxy that loses or alters responses.

import assert from "node:assert/strict";
import { after, test, type TestContext } from "node:test";
import { startDevnet } from "@buttonwood/test-support/devnet";
import {
  type Action,
  ButtonwoodError,
  Client,
  EntryKind,
  generateSecretKey,
  generateTransferId,
  Order,
  parseAmount,
  Registry,
  signOperation,
  Stage,
  verifyClaimReceipt,
  verifyOperationReceipt,
  WaitingFor,
  Wallet,
  WalletRole,
} from "../src/index.js";
import { exitCoder } from "../src/protocol/schema.js";
import { certifiedEpochCoder, epochTransfersCoder } from "../src/protocol/schema.js";
import {
  buildWithdrawal,
  createProxyHandler,
  generateAddress,
  iterateMutations,
  type Overrides,
  readAliceSecretKey,
  refuseCall,
  requireReceipts,
  startServer,
} from "./support.js";

/** Long enough for several attempts on a busy machine, in calls that are expected to time out. */
const SHORT_TIMEOUT_MS = 3000;
const LONG_TIMEOUT_MS = 60_000;
const VERIFICATION_FAILED = { code: "VERIFICATION_FAILED" };
const INVALID_RESPONSE = { code: "INVALID_RESPONSE", retriable: true };

const devnet = await startDevnet(2);
after(devnet.stop);
const client = await Client.connect(devnet);
const alice = await Wallet.fromSecretKey(await readAliceSecretKey(devnet));

function buildTransfer(recipient: string, amount: bigint, token = "0:0"): Action {
  return { kind: "transfer", recipient, token, amount };
}

async function executeAction(action: Action, chain = 0) {
  const signed = await client.signAction(alice, chain, action);
  return { signed, receipt: await client.submit(signed) };
}

async function collectItems<Item>(items: AsyncIterable<Item>): Promise<Item[]> {
  const collected = [];
  for await (const item of items) collected.push(item);
  return collected;
}

async function* streamMessages<T>(...messages: T[]): AsyncGenerator<T> {
  for (const message of messages) yield await Promise.resolve(message);
}

async function connectThroughProxy(
  context: TestContext,
  override: Overrides,
  timeoutMs = SHORT_TIMEOUT_MS,
) {
  const url = await startServer(context, createProxyHandler(devnet, override));
  return Client.connect({ ...devnet, urls: [url], timeoutMs });
}

test("a withdrawal in a listed token's decimals settles", async () => {
  const recipient = await generateAddress();
  const listing = client.registry.getTokenListing("0:0");
  assert.equal(client.registry.getTokenListing(listing.symbol), listing);
  assert.throws(() => client.registry.getTokenListing("NONE"), { code: "UNKNOWN_TOKEN" });
  const amount = parseAmount("2", listing.decimals);
  const { receipt } = await executeAction(buildWithdrawal(recipient.toUpperCase(), [amount, 3n]));
  const credits = await client.waitForSettlement(receipt);
  assert.deepEqual(
    credits.map(({ exit }) => exit),
    receipt.exits,
  );
  assert.equal(await client.getBalance(1, recipient, "0:0"), amount + 3n);
  const { certificate } = receipt;
  assert.deepEqual(await client.getCertificate(0, certificate.header.height), certificate);
});

test("a manual exit waits for its claim, and a second claim gets the first receipt", async () => {
  const recipient = await generateAddress();
  const { signed, receipt } = await executeAction(buildWithdrawal(recipient, [7n], "manual"));
  const [exit] = receipt.exits;
  assert.ok(exit);
  const query = { source: 0, sender: alice.address, transferId: signed.operation.transferId };
  const { stage, waitingFor } = await client.getTransferStatus(query);
  assert.deepEqual([stage, waitingFor], [Stage.EXIT_CERTIFIED, WaitingFor.MANUAL_CLAIM]);
  assert.equal(await client.getClaim(exit), undefined);
  const timedClient = await Client.connect({ ...devnet, timeoutMs: SHORT_TIMEOUT_MS });
  await assert.rejects(timedClient.waitForSettlement(receipt), /NOT_CERTIFIED.*MANUAL_CLAIM/);

  const credit = await client.claimExit(exit);
  assert.deepEqual(await client.claimExit(exit), credit);
  assert.deepEqual(await client.getClaim(exit), credit);
  assert.equal(await client.getBalance(1, recipient, "0:0"), 7n);
});

test("listings follow their pages from unclaimed transfers to the history", async () => {
  const wallet = await generateAddress();
  const amounts = [1n, 2n, 3n, 4n, 5n];
  const { signed } = await executeAction(buildWithdrawal(wallet, amounts, "manual"));
  const matches = await collectItems(
    client.findTransfers({ transferId: signed.operation.transferId }),
  );
  assert.deepEqual(matches, [{ source: 0, sender: alice.address }]);

  const query = { chain: 1, wallet, pageSize: 2 };
  const listUnclaimed = () =>
    collectItems(client.listUnclaimedTransfers({ ...query, role: WalletRole.RECIPIENT }));
  const unclaimed = await listUnclaimed();
  assert.deepEqual(
    unclaimed.map(({ amount, waitingFor }) => [amount, waitingFor]),
    amounts.map((amount) => [amount, WaitingFor.MANUAL_CLAIM]),
  );
  for (const transfer of unclaimed) await client.claimExit(transfer);
  assert.deepEqual(await listUnclaimed(), []);
  const entries = await collectItems(client.listHistory({ ...query, order: Order.OLDEST_FIRST }));
  assert.deepEqual(
    entries.map(({ amount, kind }) => [amount, kind]),
    amounts.map((amount) => [amount, EntryKind.RECEIVED]),
  );
});

test("a search that misses a chain fails instead of finding nothing", async (context) => {
  const proxied = await connectThroughProxy(context, () => ({
    findTransfers: () => ({ unansweredChains: [{ chain: 1 }] }),
  }));
  const matches = proxied.findTransfers({ transferId: generateTransferId() });
  await assert.rejects(matches.next(), { retriable: true, message: /chain 1 did not answer/ });
});

test("a search yields the other chains' items before it reports a closed one", async (context) => {
  const match = { source: 0, sender: alice.address };
  const unansweredChains = [{ chain: 1, error: { code: "NOT_FOUND", retriable: false } }];
  const override = () => ({ findTransfers: () => ({ matches: [match], unansweredChains }) });
  const proxied = await connectThroughProxy(context, override, LONG_TIMEOUT_MS);
  const query = { transferId: generateTransferId() };
  const matches = proxied.findTransfers(query);
  assert.deepEqual((await matches.next()).value, match);
  await assert.rejects(matches.next(), { code: "NOT_FOUND", retriable: false });

  const closedChains: number[] = [];
  const options = { onClosedChain: (chain: number) => closedChains.push(chain) };
  assert.deepEqual(await collectItems(proxied.findTransfers(query, options)), [match]);
  assert.deepEqual(closedChains, [1]);
});

test("a batch has one result for each operation, in order", async () => {
  const recipient = await generateAddress();
  const amounts = Array.from({ length: 1500 }, (_, index) => (index === 700 ? 2n ** 100n : 1n));
  const operations = await Promise.all(
    amounts.map((amount, index) => {
      const chain = index % 2;
      return client.signAction(alice, chain, buildTransfer(recipient, amount, `${chain}:0`));
    }),
  );
  const results = await client.submitBatch(operations);
  const [refusal] = results.splice(700, 1);
  assert.ok(refusal instanceof ButtonwoodError);
  assert.deepEqual([refusal.code, refusal.retriable], ["INSUFFICIENT_BALANCE", false]);
  assert.equal(requireReceipts(results).length, 1499);
  assert.equal(await client.getBalance(0, recipient, "0:0"), 749n);
  assert.equal(await client.getBalance(1, recipient, "1:0"), 750n);
});

test("a call uses what its arguments held when it was made", async () => {
  const recipients = await Promise.all([generateAddress(), generateAddress()]);
  const action = buildTransfer("", 0n);
  const signings = recipients.map((recipient, index) =>
    client.signAction(alice, 0, Object.assign(action, { recipient, amount: BigInt(index + 1) })),
  );
  const reused = {};
  const operations = await Promise.all(signings);
  await Promise.all(operations.map((signed) => client.submit(Object.assign(reused, signed))));
  const balances = recipients.map((recipient) => client.getBalance(0, recipient, "0:0"));
  assert.deepEqual(await Promise.all(balances), [1n, 2n]);

  const pending = client.getBalances(0, recipients);
  recipients.pop();
  assert.equal((await pending).wallets.length, 2);
  const query = { chain: 0, wallet: await generateAddress() };
  const listing = client.listBalances(query);
  query.wallet = alice.address;
  assert.deepEqual(await collectItems(listing), []);
});

test("arguments may inherit their fields, as from a class's getters", async () => {
  const inheritFields = <Fields extends object>(fields: Fields) => Object.create(fields) as Fields;
  const [wallet, transferId] = [await generateAddress(), generateTransferId()];
  const signed = await client.signAction(
    alice,
    0,
    buildTransfer(wallet, 1n),
    inheritFields({ transferId }),
  );
  assert.equal(signed.operation.transferId, transferId);
  const connected = await Client.connect(inheritFields(devnet));
  await connected.submit(signed);
  const query = inheritFields({ source: 0, sender: alice.address, transferId });
  assert.equal((await connected.getTransferStatus(query)).stage, Stage.SETTLED);
  const filtered = inheritFields({ chain: 0, wallet, kinds: [EntryKind.MINT] });
  assert.deepEqual(await collectItems(connected.listHistory(filtered)), []);
  const options = inheritFields({ chain: 0, fromHeight: 1n, signal: AbortSignal.abort() });
  for (const call of [
    () => connected.subscribeDeposits(options).next(),
    () => connected.subscribeTransfers("exits", options).next(),
    () => connected.getChainGenesis(0, options),
  ]) {
    await assert.rejects(call, { name: "AbortError" });
  }
});

test("a transfer id pays once, also when it is signed again", async () => {
  const recipient = await generateAddress();
  const options = { transferId: generateTransferId() };
  const submitAmount = async (amount: bigint) =>
    client.submit(await client.signAction(alice, 0, buildTransfer(recipient, amount), options));
  assert.deepEqual(await submitAmount(5n), await submitAmount(5n));
  await assert.rejects(submitAmount(6n), { code: "TRANSFER_ID_CONFLICT", retriable: false });
  assert.equal(await client.getBalance(0, recipient, "0:0"), 5n);
});

test("a lost response is retried on the next server without a second payment", async (context) => {
  const recipient = await generateAddress();
  const handler = createProxyHandler(devnet, (upstream) => ({
    async submitBatch(request) {
      await upstream.submitBatch(request);
      throw new Error("the response is lost");
    },
  }));
  const url = await startServer(context, handler);
  const signed = await client.signAction(alice, 0, buildTransfer(recipient, 9n));

  const isolated = await Client.connect({ ...devnet, urls: [url], timeoutMs: SHORT_TIMEOUT_MS });
  await assert.rejects(isolated.submit(signed), { retriable: true, message: /outcome is unknown/ });

  const failedUrls: string[] = [];
  const onRetry = (_: ButtonwoodError, failedUrl: string) => failedUrls.push(failedUrl);
  await (await Client.connect({ ...devnet, urls: [url, ...devnet.urls], onRetry })).submit(signed);
  assert.equal(failedUrls[0], url);
  assert.equal(await client.getBalance(0, recipient, "0:0"), 9n);
});

test("a refusal after an unanswered attempt is final", async (context) => {
  const url = await startServer(
    context,
    createProxyHandler(devnet, () => ({
      submitBatch() {
        throw new Error("the request is delayed");
      },
    })),
  );
  const overdraft = buildTransfer(await generateAddress(), 2n ** 100n);
  const signed = await client.signAction(alice, 0, overdraft);
  const failingOver = await Client.connect({ ...devnet, urls: [url, ...devnet.urls] });
  const expected = { code: "INSUFFICIENT_BALANCE", retriable: false };
  await assert.rejects(failingOver.submit(signed), expected);
});

test("a refused payment never executes, and its id pays once when it is signed again", async () => {
  const payer = await Wallet.fromSecretKey(generateSecretKey());
  const recipient = await generateAddress();
  const payment = buildTransfer(recipient, 50n);
  const refused = await client.signAction(payer, 0, payment);
  const expected = { code: "INSUFFICIENT_BALANCE", retriable: false };
  await assert.rejects(client.submit(refused), expected);
  await executeAction(buildTransfer(payer.address, 100n));
  await assert.rejects(client.submit(refused), expected);
  const { transferId } = refused.operation;
  await client.submit(await client.signAction(payer, 0, payment, { transferId, lifetimeMs: 9000 }));
  await client.submit(refused);
  assert.equal(await client.getBalance(0, recipient, "0:0"), 50n);
});

test("an id is signed later than the recorded refusal of another client's signing", async () => {
  const payer = await Wallet.fromSecretKey(generateSecretKey());
  const payment = buildTransfer(await generateAddress(), 50n);
  const otherClient = await Client.connect(devnet);
  const refused = await otherClient.signAction(payer, 0, payment, { lifetimeMs: 1_800_000 });
  const expected = { code: "INSUFFICIENT_BALANCE", retriable: false };
  await assert.rejects(otherClient.submit(refused), expected);
  await executeAction(buildTransfer(payer.address, 50n));
  const { transferId } = refused.operation;
  const payAgain = async () =>
    client.submit(await client.signAction(payer, 0, payment, { transferId }));
  await assert.rejects(payAgain(), expected);
  await payAgain();
});

test("clients that have read the same checkpoint sign an id with the same time", async (context) => {
  const info = await client.callUnverified((service) => service.getNetworkInfo({}));
  const [transferId, payment] = [generateTransferId(), buildTransfer(alice.address, 1n)];
  const times = [];
  for (const delayMs of [100, 0]) {
    const proxied = await connectThroughProxy(context, () => ({ getNetworkInfo: () => info }));
    await new Promise((resolve) => setTimeout(resolve, delayMs));
    const { operation } = await proxied.signAction(alice, 0, payment, { transferId });
    times.push(operation.validUntilMs);
  }
  assert.equal(times[0], times[1]);
});

test("a running client signs a retry with no earlier time than another client", async () => {
  const [transferId, payment] = [generateTransferId(), buildTransfer(alice.address, 1n)];
  const retryingClient = await Client.connect(devnet);
  await executeAction(payment);
  const first = await (await Client.connect(devnet)).signAction(alice, 0, payment, { transferId });
  // This is the documented minimum between the signings.
  await new Promise((resolve) => setTimeout(resolve, 1000));
  const retry = await retryingClient.signAction(alice, 0, payment, { transferId });
  assert.ok(retry.operation.validUntilMs >= first.operation.validUntilMs);
});

test("a final error of a retry covers another client's signing from a later checkpoint", async () => {
  const payer = await Wallet.fromSecretKey(generateSecretKey());
  const options = { transferId: generateTransferId() };
  const signPayment = (signer: Client) =>
    signer.signAction(payer, 0, buildTransfer(alice.address, 5n), options);
  const retry = await signPayment(client);
  await executeAction(buildTransfer(payer.address, 1n));
  const otherClient = await Client.connect(devnet);
  const delayed = await signPayment(otherClient);
  assert.ok(retry.operation.validUntilMs < delayed.operation.validUntilMs);
  const refusal = { code: "INSUFFICIENT_BALANCE", retriable: false };
  await assert.rejects(client.submit(retry), { ...refusal, message: /token 0:0/ });

  await executeAction(buildTransfer(payer.address, 4n));
  await assert.rejects(otherClient.submit(delayed), refusal);
  await otherClient.submit(await signPayment(otherClient));
});

test("an operation for an unknown chain fails at once, but not for good", async () => {
  const strict = await Client.connect({ ...devnet, onRetry: (error) => assert.fail(error) });
  const signed = await strict.signAction(alice, 99, buildTransfer(alice.address, 1n));
  await assert.rejects(strict.submit(signed), { code: "UNKNOWN_CHAIN", retriable: true });
});

test("the client reads the time again after an operation has expired", async (context) => {
  let readCount = 0;
  const proxied = await connectThroughProxy(context, (upstream) => ({
    getNetworkInfo(request) {
      readCount += 1;
      return upstream.getNetworkInfo(request);
    },
  }));
  const action = buildTransfer(await generateAddress(), 1n);
  const { operation } = await proxied.signAction(alice, 0, action);
  const signed = await signOperation(devnet.networkId, alice, { ...operation, validUntilMs: 1n });
  await assert.rejects(proxied.submit(signed), { code: "EXPIRED" });
  readCount = 0;
  await proxied.signAction(alice, 0, action);
  assert.ok(readCount > 0);
});

test("a withdrawal that its destination would refuse is not signed", async (context) => {
  const setPolicy = (...changes: string[]) => {
    const key = `${devnet.directory}/wallets/alice.key`;
    return devnet.runCommand("policy", "set", "--chain", "1", "--key", key, ...changes);
  };
  const withdrawal = buildWithdrawal(await generateAddress(), [1n]);
  const { signed, receipt } = await executeAction(withdrawal);
  await client.waitForSettlement(receipt);
  context.after(() => setPolicy("--unblock", "0", "--accept-listed"));

  await setPolicy("--block", "0");
  const fresh = await Client.connect(devnet);
  await assert.rejects(fresh.signAction(alice, 0, withdrawal), /REFUSED_BY_POLICY.*blocks source/);
  await setPolicy("--unblock", "0", "--refuse", "0:0");
  await assert.rejects(fresh.signAction(alice, 0, withdrawal), /REFUSED_BY_POLICY.*token 0:0/);
  const { transferId } = signed.operation;
  const repeated = await fresh.signAction(alice, 0, withdrawal, { transferId });
  assert.deepEqual(await fresh.submit(repeated), receipt);
  const pending = await fresh.signAction(alice, 0, buildWithdrawal(alice.address, [1n], "manual"));
  await assert.rejects(
    fresh.signAction(alice, 0, withdrawal, { transferId: pending.operation.transferId }),
    { code: "REFUSED_BY_POLICY", retriable: true },
  );
  await setPolicy("--accept-listed");
  await fresh.signAction(alice, 0, withdrawal);
});

test("a local refusal is final only for an id that the call generates", async (context) => {
  const withdrawal = buildWithdrawal(await generateAddress(), [1n]);
  const delayed = await client.signAction(alice, 0, withdrawal);
  const restarted = await connectThroughProxy(
    context,
    () => ({
      getClaimPolicy: () => ({ blockedSources: [0] }),
    }),
    LONG_TIMEOUT_MS,
  );
  const code = "REFUSED_BY_POLICY";
  await assert.rejects(restarted.signAction(alice, 0, withdrawal), { code, retriable: false });
  const { transferId } = delayed.operation;
  const repeat = restarted.signAction(alice, 0, withdrawal, { transferId });
  await assert.rejects(repeat, { code, retriable: true });
});

test("a destination's error never refuses an executed withdrawal", async (context) => {
  const withdrawal = buildWithdrawal(await generateAddress(), [1n]);
  const { signed, receipt } = await executeAction(withdrawal);
  const proxied = await connectThroughProxy(
    context,
    () => ({
      getClaimPolicy: () => ({ blockedSources: [0] }),
      getTransferStatus: () => refuseCall("INVALID_ARGUMENT", false),
      waitForCredits: () =>
        streamMessages({
          failures: [{ indexes: [0], error: { code: "INVALID_ARGUMENT", retriable: false } }],
        }),
    }),
    LONG_TIMEOUT_MS,
  );
  const { transferId } = signed.operation;
  const repeated = await proxied.signAction(alice, 0, withdrawal, { transferId });
  assert.deepEqual(await client.submit(repeated), receipt);
  await assert.rejects(proxied.waitForSettlement(receipt), { retriable: true });
});

test("a withdrawal is not signed if its destination's policy cannot be read", async (context) => {
  const withdrawal = buildWithdrawal(await generateAddress(), [1n]);
  for (const code of ["UNAVAILABLE", "WRONG_CHAIN", "UNKNOWN_CHAIN", "NOT_FOUND"]) {
    const proxied = await connectThroughProxy(context, () => ({
      getClaimPolicy: () => refuseCall(code, code === "UNAVAILABLE"),
    }));
    await assert.rejects(proxied.signAction(alice, 0, withdrawal), /policy of chain 1 is unknown/);
  }
});

test("bad arguments fail without a retry", async () => {
  const onRetry = (error: ButtonwoodError) => assert.fail(error);
  const strict = await Client.connect({ ...devnet, onRetry });
  const invalidArgument = { code: "INVALID_ARGUMENT" };
  await assert.rejects(strict.getCertificate(-1), invalidArgument);
  await assert.rejects(strict.getCertificate(0, 1 as unknown as bigint), invalidArgument);
  await assert.rejects(strict.getCertificate(99), { code: "UNKNOWN_CHAIN" });
  await assert.rejects(strict.getBalance(0, "bw1", "0:0"), { code: "INVALID_ADDRESS" });
  await assert.rejects(
    strict.subscribeDeposits({ chain: 0, fromHeight: -1n }).next(),
    invalidArgument,
  );
  for (const options of [{ urls: [] }, { urls: ["127.0.0.1"] }, { networkId: "" }]) {
    await assert.rejects(Client.connect({ ...devnet, ...options }), invalidArgument);
  }
});

test("an abort signal ends a stream that waits for an epoch", async () => {
  const signal = AbortSignal.timeout(100);
  const stream = client.subscribeDeposits({ chain: 0, fromHeight: 2n ** 40n, signal });
  await assert.rejects(stream.next(), { name: "TimeoutError" });
});

test("a change to any byte of a receipt is refused", async () => {
  const recipient = await generateAddress();
  const { registry } = client;
  const withdrawal = await executeAction(buildWithdrawal(recipient, [1n, 2n]));
  const transfer = await executeAction(buildTransfer(recipient, 1n));
  for (const { signed, receipt } of [withdrawal, transfer]) {
    assert.deepEqual(verifyOperationReceipt(registry, receipt.encoded, signed), receipt);
    const resized = [receipt.encoded.subarray(0, -1), Uint8Array.of(...receipt.encoded, 0)];
    for (const altered of [...iterateMutations(receipt.encoded), ...resized]) {
      assert.throws(() => verifyOperationReceipt(registry, altered, signed), VERIFICATION_FAILED);
    }
  }
  const [credit] = await client.waitForSettlement(withdrawal.receipt);
  assert.ok(credit);
  assert.deepEqual(verifyClaimReceipt(registry, credit.encoded), credit);
  for (const altered of iterateMutations(credit.encoded)) {
    assert.throws(() => verifyClaimReceipt(registry, altered), VERIFICATION_FAILED);
  }
});

test("a valid receipt of another operation is refused", async (context) => {
  const recipient = await generateAddress();
  for (const action of [buildWithdrawal(recipient, [1n]), buildTransfer(recipient, 1n)]) {
    const { receipt } = await executeAction(action);
    const proxied = await connectThroughProxy(context, () => ({
      submitBatch: () => ({ results: [{ receipt: { encoded: receipt.encoded } }] }),
    }));
    await assert.rejects(proxied.submit(await client.signAction(alice, 0, action)), {
      ...INVALID_RESPONSE,
      message: /not for the operation/,
    });
  }
});

test("another payment's credit at an exit's position does not settle it", async (context) => {
  const { receipt } = await executeAction(buildWithdrawal(await generateAddress(), [5n]));
  await client.waitForSettlement(receipt);
  const exits = receipt.exits.map((exit) => ({
    ...exit,
    payment: { ...exit.payment, amount: 6n },
  }));
  const proxied = await connectThroughProxy(context, () => ({}));
  await assert.rejects(proxied.waitForSettlement({ ...receipt, exits }), { retriable: true });
  const encodedExits = receipt.exits.map((exit) => exitCoder.encode(exit));
  const lying = await connectThroughProxy(context, (upstream) => ({
    waitForCredits: () => upstream.waitForCredits({ exits: encodedExits }),
  }));
  await assert.rejects(lying.waitForSettlement({ ...receipt, exits }), INVALID_RESPONSE);
});

test("a settled status without its receipts is refused", async (context) => {
  const action = buildWithdrawal(await generateAddress(), [1n], "manual");
  const { receipt } = await executeAction(action);
  const proxied = await connectThroughProxy(context, () => ({
    getTransferStatus: () => ({
      stage: Stage.SETTLED,
      receipt: { encoded: receipt.encoded },
      outputs: [{ stage: Stage.SETTLED }],
    }),
    waitForCredits: () => streamMessages({ creditGroups: [{ indexes: [0] }] }),
  }));
  const { transferId } = receipt.exits[0]?.payment ?? assert.fail();
  const query = { source: 0, sender: alice.address, transferId };
  await assert.rejects(proxied.getTransferStatus(query), INVALID_RESPONSE);
  await assert.rejects(proxied.waitForSettlement(receipt), INVALID_RESPONSE);
});

test("waits share few requests, and unclaimed exits delay no other wait", async (context) => {
  const recipient = await generateAddress();
  const withdraw = async (claimMode: "manual" | "automatic") =>
    (await executeAction(buildWithdrawal(recipient, [1n], claimMode))).receipt;
  const requestSizes: number[] = [];
  const proxied = await connectThroughProxy(
    context,
    (upstream) => ({
      waitForCredits: (request, { signal }) => {
        requestSizes.push(request.exits.length);
        return upstream.waitForCredits(request, { signal });
      },
    }),
    LONG_TIMEOUT_MS,
  );
  const manual = [];
  for (let index = 0; index < 5; index++) {
    const receipt = await withdraw("manual");
    manual.push({ receipt, wait: proxied.waitForSettlement(receipt) });
  }
  const receipts = await Promise.all(Array.from({ length: 50 }, () => withdraw("automatic")));
  const credits = await Promise.all(receipts.map((receipt) => proxied.waitForSettlement(receipt)));
  assert.deepEqual(
    credits.map(([credit]) => credit?.exit),
    receipts.map(({ exits }) => exits[0]),
  );
  assert.ok(Math.max(...requestSizes) >= receipts.length, requestSizes.join());
  for (const { receipt, wait } of manual) {
    assert.deepEqual(await client.claimExit(receipt.exits[0] ?? assert.fail()), (await wait)[0]);
  }
});

test("a wait for transfers gives each its stage, and does not wait for a manual claim", async () => {
  const recipient = await generateAddress();
  const queries = [];
  for (const claimMode of ["manual", "automatic"] as const) {
    const { signed } = await executeAction(buildWithdrawal(recipient, [1n], claimMode));
    queries.push({ source: 0, sender: alice.address, transferId: signed.operation.transferId });
  }
  const unknown = { source: 1, sender: recipient, transferId: "00".repeat(16) };
  const results = await client.waitForTransfers([...queries, unknown, { ...unknown, source: 99 }]);
  assert.deepEqual(
    results.map((result) => ("code" in result ? result.code : result.stage)),
    [Stage.EXIT_CERTIFIED, Stage.SETTLED, Stage.UNKNOWN, "UNKNOWN_CHAIN"],
  );
});

test("the deposit stream refuses an omitted credit, operation or epoch", async (context) => {
  const recipient = await generateAddress();
  const { receipt } = await executeAction(buildWithdrawal(recipient, [1n]));
  const [credit] = await client.waitForSettlement(receipt);
  assert.ok(credit);
  const creditHeight = credit.certificate.header.height;
  const transfer = await executeAction(buildTransfer(recipient, 1n, "1:0"), 1);
  const omitCredits: Overrides = (upstream) => ({
    async *subscribeCredits(request, { signal }) {
      for await (const { epochs } of upstream.subscribeCredits(request, { signal })) {
        const decoded = epochs.map(({ encoded }) => epochTransfersCoder.decode(encoded));
        const emptied = decoded.map((epoch) =>
          epochTransfersCoder.encode({ ...epoch, transfers: [] }),
        );
        yield { epochs: emptied.map((encoded) => ({ encoded })) };
      }
    },
  });
  const omitOperations: Overrides = (upstream) => ({
    async readEpochs(request) {
      const { epochs } = await upstream.readEpochs(request);
      const decoded = epochs.map(({ encoded }) => certifiedEpochCoder.decode(encoded));
      const emptied = decoded.map((epoch) =>
        certifiedEpochCoder.encode({ ...epoch, operations: [] }),
      );
      return { epochs: emptied.map((encoded) => ({ encoded })) };
    },
  });
  const skipEpoch: Overrides = (upstream) => ({
    subscribeCredits: (request, { signal }) =>
      upstream.subscribeCredits({ ...request, fromHeight: creditHeight + 1n }, { signal }),
  });
  const swapGenesis: Overrides = (upstream) => ({
    getChainGenesis: () => upstream.getChainGenesis({ chain: 0 }),
  });
  const cases: [Overrides, bigint, RegExp][] = [
    [omitCredits, creditHeight, /claimRoot/],
    [omitOperations, transfer.receipt.certificate.header.height, /ledgerHash/],
    [skipEpoch, creditHeight, /expected the next epoch/],
    [swapGenesis, 0n, /first header/],
  ];
  await Promise.all(
    cases.map(async ([override, fromHeight, message]) => {
      const proxied = await connectThroughProxy(context, override);
      const stream = proxied.subscribeDeposits({ chain: 1, fromHeight });
      await assert.rejects(stream.next(), { ...INVALID_RESPONSE, message });
    }),
  );
});

test("a stream whose connection breaks resumes without a gap or repeat", async (context) => {
  const handler = createProxyHandler(devnet, (upstream) => ({
    async *subscribeExits(request, { signal }) {
      for await (const { epochs } of upstream.subscribeExits(request, { signal })) {
        yield { epochs: epochs.slice(0, 2) };
        throw new Error("the connection breaks");
      }
    },
  }));
  const proxied = await Client.connect({ ...devnet, urls: [await startServer(context, handler)] });
  const { header } = await client.getCertificate(0);
  let [height, position] = [1n, 0n];
  for await (const epoch of proxied.subscribeTransfers("exits", { chain: 0, fromHeight: 1n })) {
    assert.equal(epoch.certificate.header.height, height);
    for (const exit of epoch.transfers) assert.equal(exit.position, position++);
    if (height++ === header.height) break;
  }
  assert.equal(position, header.firstPosition + BigInt(header.exitCount));
});

test("another network's server, receipts and signatures are refused", async (context) => {
  const other = await startDevnet(1);
  context.after(other.stop);
  const wrongNetwork = { code: "WRONG_NETWORK", retriable: false };
  await assert.rejects(Client.connect({ ...devnet, urls: other.urls }), wrongNetwork);
  const { registry } = await Client.connect(other);
  assert.throws(() => new Registry(devnet.networkId, registry.encodedGenesis), wrongNetwork);

  const { signed, receipt } = await executeAction(buildTransfer(await generateAddress(), 1n));
  assert.throws(() => verifyOperationReceipt(registry, receipt.encoded, signed), {
    ...VERIFICATION_FAILED,
    message: /not signed by the aggregator/,
  });
  const operation = { ...signed.operation, transferId: generateTransferId() };
  const foreign = await signOperation(other.networkId, alice, operation);
  await assert.rejects(client.submit(foreign), { code: "INVALID_SIGNATURE" });

  let requestCount = 0;
  const handler = createProxyHandler(devnet, (upstream) => ({
    submitBatch: (request) =>
      request.operations.length > 0 && requestCount++ === 0
        ? refuseCall("UNAVAILABLE", true)
        : upstream.submitBatch(request),
  }));
  const urls = [await startServer(context, handler), ...other.urls];
  assert.deepEqual(await (await Client.connect({ ...devnet, urls })).submit(signed), receipt);
});

test("a closed chain takes no withdrawal, and its policy holds once it reopens", async (context) => {
  const other = await startDevnet(2);
  context.after(other.stop);
  const payer = await Wallet.fromSecretKey(await readAliceSecretKey(other));
  const key = `${other.directory}/wallets/alice.key`;
  await other.runCommand("policy", "set", "--chain", "1", "--key", key, "--block", "0");
  await other.runCommand("operator", "close-chain", "1");
  const connected = await Client.connect(other);
  const signWithdrawal = () => connected.signAction(payer, 0, buildWithdrawal(payer.address, [1n]));
  await assert.rejects(signWithdrawal(), { code: "INVALID_DESTINATION", retriable: false });
  await other.runCommand("operator", "resume-chain", "1");
  await assert.rejects(signWithdrawal(), { code: "REFUSED_BY_POLICY" });
});
