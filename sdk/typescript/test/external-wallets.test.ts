// P-256, Ethereum and threshold wallets against a real network. Their signers are OpenSSL and ethers.

import assert from "node:assert/strict";
import { generateKeyPairSync, sign } from "node:crypto";
import { readFile, writeFile } from "node:fs/promises";
import { join } from "node:path";
import { after, test } from "node:test";
import { startDevnet } from "@buttonwood/test-support/devnet";
import { Wallet as EthersWallet, Signature, TypedDataEncoder } from "ethers";
import {
  type Action,
  attachSignatures,
  buildSigningPayload,
  Client,
  decodeSignedOperation,
  encodeSignedOperation,
  ExternalWallet,
  generateTransferId,
  type HolderKey,
  type HolderSigner,
  parseWalletKey,
  type TypedData,
  Wallet,
} from "../src/index.js";
import { buildWithdrawal, generateAddress, readAliceSecretKey } from "./support.js";

const devnet = await startDevnet(2);
after(devnet.stop);
const client = await Client.connect(devnet);
const alice = await Wallet.fromSecretKey(await readAliceSecretKey(devnet));

interface Holder {
  text: string;
  signer: HolderSigner;
}

/** Half of its signatures have a high `s`. */
function createP256Holder(dsaEncoding: "der" | "ieee-p1363"): Holder {
  const { publicKey, privateKey } = generateKeyPairSync("ec", { namedCurve: "P-256" });
  const point = publicKey.export({ type: "spki", format: "der" }).subarray(-65);
  const signer: HolderSigner = ({ message }) =>
    Promise.resolve(sign("sha256", message, { key: privateKey, dsaEncoding }));
  return { text: `p256:${point.toString("hex")}`, signer };
}

/** ethers derives the domain's type itself. */
function toEthersArguments({ domain, types, message }: TypedData) {
  const entries = Object.entries(types).filter(([name]) => name !== "EIP712Domain");
  return [domain, Object.fromEntries(entries), message] as const;
}

function createEthereumHolder(form: "serialized" | "compactSerialized"): Holder {
  const wallet = EthersWallet.createRandom();
  const signer: HolderSigner = async ({ typedData }) =>
    Signature.from(await wallet.signTypedData(...toEthersArguments(typedData)))[form];
  return { text: wallet.address, signer };
}

function createSingleWallet({ text, signer }: Holder): ExternalWallet {
  return new ExternalWallet(parseWalletKey(text), [signer]);
}

function buildThresholdKey(holders: Holder[]) {
  const keys = holders.map(({ text }) => parseWalletKey(text) as HolderKey);
  return { kind: "threshold", threshold: 2, salt: generateTransferId(), holders: keys } as const;
}

async function executeAction(wallet: Wallet | ExternalWallet, action: Action, chain = 0) {
  return client.submitWithRenewal(wallet, await client.signAction(wallet, chain, action));
}

function fundWallet(recipient: string, chain = 0) {
  return executeAction(
    alice,
    { kind: "transfer", recipient, token: `${chain}:0`, amount: 100n },
    chain,
  );
}

test("each kind of wallet pays, and a deposit feed verifies its epochs", async () => {
  const holders = [createP256Holder("der"), createEthereumHolder("serialized")];
  const others = [createP256Holder("ieee-p1363"), createEthereumHolder("compactSerialized")];
  const shared = new ExternalWallet(
    buildThresholdKey(holders),
    holders.map((it) => it.signer).reverse(),
  );
  const wallets = [...[...holders, ...others].map(createSingleWallet), shared];
  const recipient = await generateAddress();
  // Its text is not in the canonical form, which the typed data has.
  const payment = { recipient: recipient.toUpperCase(), token: " 00:0", amount: 1n };
  const paymentCount = 16;
  for (const wallet of wallets) {
    await fundWallet(wallet.address);
    const actions = Array<Action>(paymentCount).fill({ kind: "transfer", ...payment });
    await Promise.all(actions.map((action) => executeAction(wallet, action)));
    const signed = await client.signAction(wallet, 0, buildWithdrawal(recipient, [2n, 3n]));
    assert.deepEqual(decodeSignedOperation(encodeSignedOperation(signed)), signed);
    await client.submit(signed);
    assert.equal(await client.getBalance(0, wallet.address, "0:0"), 79n);
  }
  const senders = [];
  for await (const { deposits } of client.subscribeDeposits({ chain: 0, fromHeight: 1n })) {
    const received = deposits.filter((deposit) => deposit.recipient === recipient);
    senders.push(...received.map((deposit) => "sender" in deposit && deposit.sender));
    if (senders.length >= wallets.length * paymentCount) break;
  }
  assert.deepEqual(
    senders,
    wallets.flatMap(({ address }) => Array<string>(paymentCount).fill(address)),
  );
});

test("the chain, the SDK and ethers agree on the typed data of every action", async () => {
  const wallet = createSingleWallet(createEthereumHolder("serialized"));
  const [recipient, token] = [await generateAddress(), "1:0"];
  await fundWallet(wallet.address, 1);
  await executeAction(alice, { kind: "setTokenAuthority", authority: wallet.address }, 1);
  const [key, runId] = [generateTransferId(), generateTransferId()];
  const record = { runId, value: Uint8Array.of(1, 2) };
  const output = { destination: 0, recipient, token, amount: 1n, claimMode: "automatic" } as const;
  const actions: Action[] = [
    { kind: "setRecords", heldToken: token, changes: [{ key, expected: undefined, record }] },
    { kind: "setRecords", heldToken: token, changes: [{ key, expected: record, record }] },
    { kind: "transfer", recipient, token, amount: 1n, reference: "é\u{1f4b6}" },
    {
      kind: "withdraw",
      outputs: [
        { ...output, claimMode: "manual", reference: "A-1" },
        { ...output, returnable: true },
        { ...output, returnable: true, lifetimeSeconds: 600 },
      ],
    },
    {
      kind: "issue",
      recipient,
      operation: { kind: "create", index: 7, amount: 1n, cap: 2n ** 127n },
    },
    { kind: "issue", recipient, operation: { kind: "mint", index: 7, amount: 2n ** 100n } },
    { kind: "setWallet", wallet: recipient, state: "open" },
    { kind: "requireOpenWallets", isRequired: false },
    { kind: "setTokenAuthority", authority: alice.address },
  ];
  for (const action of actions) {
    const guard = action.kind === "transfer" ? { key, runId } : undefined;
    const signed = await client.signAction(wallet, 1, action, { guard });
    const payload = buildSigningPayload(devnet.networkId, wallet.key, signed.operation);
    assert.equal(
      `0x${Buffer.from(payload.typedDataDigest).toString("hex")}`,
      TypedDataEncoder.hash(...toEthersArguments(payload.typedData)),
    );
    await client.submit(signed);
  }
});

test("approvals are collected offline, and too few or foreign ones are refused", async () => {
  const holders = [
    createP256Holder("der"),
    createEthereumHolder("serialized"),
    createP256Holder("der"),
  ];
  const key = buildThresholdKey(holders);
  const { address } = new ExternalWallet(key, []);
  await fundWallet(address);
  const action: Action = { kind: "transfer", recipient: alice.address, token: "0:0", amount: 7n };
  const operation = { chain: 0, transferId: generateTransferId(), validUntilMs: 2n ** 63n, action };
  const payload = buildSigningPayload(devnet.networkId, key, operation);
  const signers = [...holders, createP256Holder("der")];
  const approvals = await Promise.all(signers.map(({ signer }) => signer(payload)));
  const attach = (...indexes: number[]) =>
    attachSignatures(
      devnet.networkId,
      key,
      operation,
      indexes.map((index) => approvals[index] ?? "zz"),
    );
  assert.throws(() => attach(0, 0), /1 of the 2 required holders/);
  assert.throws(() => attach(0, 1, 3), /signature 2 is no holder's/);
  assert.throws(() => attach(4), /signature 0 is no holder's/);
  // Each set of holders signs the same transfer.
  for (const indexes of [
    [2, 0],
    [1, 2],
    [0, 1, 2],
  ])
    await client.submit(attach(...indexes));
  assert.equal(await client.getBalance(0, address, "0:0"), 93n);
  const failing = new ExternalWallet(key, [() => Promise.reject(new Error("wrong PIN"))]);
  await assert.rejects(client.signAction(failing, 0, action), {
    retriable: true,
    message: /wrong PIN/,
  });
});

test("the command line has the SDK's addresses and typed data, and takes a signature of ethers", async () => {
  const holders = [createEthereumHolder("serialized"), createEthereumHolder("compactSerialized")];
  const options = holders.flatMap(({ text }) => ["--holder", text]);
  const created = await devnet.runCommand(
    "create-wallet",
    "shared.wallet",
    "--threshold",
    "2",
    ...options,
  );
  const { address, public_key } = created as { address: string; public_key: string };
  const key = parseWalletKey(public_key);
  assert.equal(new ExternalWallet(key, []).address, address);
  await fundWallet(address);
  const payment = [
    "--to",
    alice.address,
    "--destination",
    "1",
    "--token",
    "0:0",
    "--amount",
    "9base",
  ];
  await devnet.runCommand(
    "transfer",
    "--key",
    "shared.wallet",
    "--chain",
    "0",
    ...payment,
    "--prepare",
    "a",
  );
  await devnet.runCommand("prepared", "export", "a", "payload");
  const text = await readFile(join(devnet.temporaryDirectory, "payload/typed-data.json"), "utf8");
  const typedData = JSON.parse(text) as TypedData;
  const { transferId, validUntilMs } = typedData.message as Record<
    "transferId" | "validUntilMs",
    string
  >;
  const payload = buildSigningPayload(devnet.networkId, key, {
    chain: 0,
    transferId: transferId.slice(2),
    validUntilMs: BigInt(validUntilMs),
    action: buildWithdrawal(alice.address, [9n]),
  });
  assert.deepEqual(typedData, payload.typedData);
  for (const { signer } of holders) {
    await writeFile(
      join(devnet.temporaryDirectory, "signature"),
      (await signer(payload)) as string,
    );
    await devnet.runCommand("prepared", "sign", "a", "--signature", "signature");
  }
  assert.equal(
    ((await devnet.runCommand("prepared", "submit", "a")) as { stage: string }).stage,
    "settled",
  );
  assert.equal(await client.getBalance(0, address, "0:0"), 91n);
});

test("a key for which nobody could sign is refused", () => {
  const texts = [
    "0x5aBeb6053F3E94C9b9A09f33669435E7Ef1BeAed",
    `p256:02${"00".repeat(31)}01`,
    `0x${"00".repeat(20)}`,
    `ed25519:${"00".repeat(32)}`,
    `threshold:00${"00".repeat(20)}`,
    "00".repeat(32),
  ];
  for (const text of texts) assert.throws(() => parseWalletKey(text), { code: "INVALID_ARGUMENT" });
  const holder = createEthereumHolder("serialized");
  assert.throws(() => new ExternalWallet(buildThresholdKey([holder, holder]), []), /same key/);
});
