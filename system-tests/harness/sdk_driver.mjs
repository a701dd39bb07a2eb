// Keeps one client of a TypeScript SDK connected, and makes the calls that a Python case writes to its input.
// Arguments: the SDK's index.js, a gateway's URL, the network id and the wallet's secret key.
// Each input line is a list of [method, ...arguments], in which a string such as "5n" is a bigint.
// Each output line lists their answers: `result` or `error`, or for an iterator its `items` and perhaps an `error`.

import { createInterface } from "node:readline";
import { setTimeout as sleep } from "node:timers/promises";
import { pathToFileURL } from "node:url";

const TIMEOUT_MS = 5000;
/** A stream reconnects for ever. */
const MAX_CALL_MS = 15_000;
const [sdkPath, url, networkId, secretKey] = process.argv.slice(2);
const { Client, Wallet } = await import(pathToFileURL(sdkPath));
const client = await Client.connect({ urls: [url], networkId, timeoutMs: TIMEOUT_MS });
const wallet = await Wallet.fromSecretKey(secretKey);

function printLine(value) {
  const replaceValue = (_, it) =>
    typeof it === "bigint"
      ? `${it}`
      : it instanceof Uint8Array
        ? Buffer.from(it).toString("hex")
        : it;
  console.log(JSON.stringify(value, replaceValue));
}

/** Stops after the epoch at `lastHeight`. */
async function* readEpochs(epochs, lastHeight) {
  for await (const epoch of epochs) {
    yield epoch;
    if ((epoch.height ?? epoch.certificate.header.height) >= lastHeight) return;
  }
}

const calls = {
  pay: async (chain, action, transferId) =>
    client.submit(await client.signAction(wallet, chain, action, { transferId })),
  readDeposits: (request, lastHeight) => readEpochs(client.subscribeDeposits(request), lastHeight),
  readTransfers: (kind, request, lastHeight) =>
    readEpochs(client.subscribeTransfers(kind, request), lastHeight),
};

async function makeCall([method, ...callArguments]) {
  const answer = {};
  const fillAnswer = async () => {
    const result = await (calls[method] ?? client[method].bind(client))(...callArguments);
    if (result?.[Symbol.asyncIterator]) {
      answer.items = [];
      for await (const item of result) answer.items.push(item);
    } else {
      answer.result = result ?? null;
    }
  };
  const timeout = sleep(MAX_CALL_MS, { code: "TIMEOUT", retriable: true });
  const error = await Promise.race([fillAnswer().catch((thrown) => thrown), timeout]);
  if (!error) return answer;
  return {
    ...answer,
    error: { code: error.code, retriable: error.retriable, message: error.message },
  };
}

const parseValue = (_, it) =>
  typeof it === "string" && /^\d+n$/.test(it) ? BigInt(it.slice(0, -1)) : it;
printLine("connected");
for await (const line of createInterface(process.stdin)) {
  printLine(await Promise.all(JSON.parse(line, parseValue).map(makeCall)));
}
