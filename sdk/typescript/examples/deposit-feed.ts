// An exchange's deposit feed. It appends the verified deposits of some wallets to a journal, and
// resumes after a crash without a gap or repeat.
//
// One line of the journal holds one epoch: its deposits and its height, which is the cursor. They
// become durable together, so a crash leaves either both or an incomplete line, which the next start
// overwrites. A line and its offset follow from the chain and the wallets alone, so a second feed that
// overlaps with this one writes the same bytes to the same offsets, and repeats nothing.
//
// The file `<journal>.hashes` has the height and header hash of each line, at that line's offset.
// With them a start detects that a recovery has discarded the journal's last epoch.
//
// With a database, credit the deposits and store the height and hash in one transaction.

import { constants } from "node:fs";
import { type FileHandle, open, readFile } from "node:fs/promises";
import { dirname } from "node:path";
import { parseArgs } from "node:util";
import { ButtonwoodError, Client, type Deposit, normalizeAddress } from "@buttonwood/sdk";
import { createNetworkFetch } from "@buttonwood/sdk/node";

const USAGE =
  "usage: deposit-feed --url URL... --network ID --chain N --wallets-file FILE --journal-file FILE [--api-key-file FILE]";
/** Every such epoch gets a line even without deposits, which bounds the replay after a restart. */
const CURSOR_INTERVAL_EPOCHS = 1000n;
const NEWLINE = 0x0a;
/** A height, a space, a hash and a newline. Every journal line is longer, so records never overlap. */
const MAX_HASH_RECORD_BYTES = 20 + 1 + 64 + 1;

/**
 * Amounts, positions and heights are decimal strings in the file. Feeds of different releases may
 * overlap, so the bytes of a line must never change.
 */
interface JournalLine {
  network: string;
  chain: number;
  height: bigint;
  deposits: Deposit[];
}

interface StoredLine {
  height: string;
  deposits: object[];
}

function readOptions() {
  const { values } = parseArgs({
    options: {
      url: { type: "string", multiple: true },
      network: { type: "string" },
      chain: { type: "string" },
      "wallets-file": { type: "string" },
      "journal-file": { type: "string" },
      "api-key-file": { type: "string" },
    },
  });
  const { url: urls, network, chain = "" } = values;
  const { "wallets-file": walletsFile, "journal-file": journalFile } = values;
  if (!urls || !network || !/^\d+$/.test(chain) || !walletsFile || !journalFile) {
    throw new Error(USAGE);
  }
  const apiKeyFile = values["api-key-file"] ?? process.env["BUTTONWOOD_API_KEY_FILE"];
  return { urls, network, chain: Number(chain), walletsFile, journalFile, apiKeyFile };
}

/** Reads one address a line. */
async function readWallets(path: string): Promise<Set<string>> {
  const lines = (await readFile(path, "utf8")).split(/[\r\n]+/).filter((line) => line.trim());
  if (lines.length === 0) throw new Error(`${path} holds no address`);
  return new Set(lines.map(normalizeAddress));
}

async function openJournal(path: string): Promise<FileHandle> {
  const journal = await open(path, constants.O_RDWR | constants.O_CREAT);
  const directory = await open(dirname(path));
  await directory.sync();
  await directory.close();
  return journal;
}

/** Returns the offset after the last newline before `end`, or 0. */
async function findLineStart(journal: FileHandle, end: number): Promise<number> {
  const buffer = Buffer.alloc(64 * 1024);
  while (end > 0) {
    const start = Math.max(0, end - buffer.length);
    const { bytesRead } = await journal.read(buffer, 0, end - start, start);
    const index = buffer.subarray(0, bytesRead).lastIndexOf(NEWLINE);
    if (index >= 0) return start + index + 1;
    end = start;
  }
  return 0;
}

/** Returns the offset after the last complete line, and that line with its offset. */
async function recoverJournal(journal: FileHandle, prefix: string) {
  const { size } = await journal.stat();
  const head = Buffer.alloc(Math.min(size, prefix.length));
  await journal.read(head, 0, head.length, 0);
  if (!prefix.startsWith(head.toString())) {
    throw new Error("--journal-file is not a journal of this network and chain");
  }
  return readLastLine(journal, await findLineStart(journal, size));
}

/** Returns `end`, and the line that ends there with its offset. */
async function readLastLine(journal: FileHandle, end: number) {
  if (end === 0) return { offset: 0 };
  const start = await findLineStart(journal, end - 1);
  const { buffer } = await journal.read(Buffer.alloc(end - start), 0, end - start, start);
  const line = JSON.parse(buffer.toString()) as StoredLine;
  return { offset: end, lastLine: { ...line, offset: start } };
}

/** There is no hash for height 0, or for a line that only release 0.2.0 or earlier has written. */
async function readLineHash(hashes: FileHandle, offset: number, height: string) {
  const buffer = Buffer.alloc(MAX_HASH_RECORD_BYTES);
  await hashes.read(buffer, 0, buffer.length, offset);
  const [, storedHeight, headerHash] = /^(\d+) ([0-9a-f]{64})\n/.exec(buffer.toString()) ?? [];
  return storedHeight === height ? headerHash : undefined;
}

/** For a line without a hash: returns that of its epoch, if that still has the line's deposits. */
async function fetchLineHash(client: Client, chain: number, line: StoredLine) {
  const fromHeight = BigInt(line.height);
  const { header } = await client.getCertificate(chain);
  if (header.height < fromHeight) {
    const reason = `chain ${chain} is at height ${header.height}, below the journal's ${fromHeight}`;
    throw new ButtonwoodError("HISTORY_CHANGED", reason);
  }
  for await (const epoch of client.subscribeDeposits({ chain, fromHeight, isNewReader: true })) {
    const certified = new Set(epoch.deposits.map(formatJson));
    if (line.deposits.every((deposit) => certified.has(formatJson(deposit))))
      return epoch.headerHash;
    break;
  }
  const reason = `epoch ${line.height} lacks a deposit of the journal's last line`;
  throw new ButtonwoodError("HISTORY_CHANGED", reason);
}

/** Throws if another feed has completed a line at `offset` that is not `line`. */
async function checkExistingLine(journal: FileHandle, offset: number, line: string): Promise<void> {
  const { size } = await journal.stat();
  if (size <= offset || (await findLineStart(journal, size)) <= offset) return;
  const expected = Buffer.from(`${line}\n`);
  const { buffer } = await journal.read(Buffer.alloc(expected.length), 0, expected.length, offset);
  if (buffer.equals(expected)) return;
  const reason = `--journal-file has another line at byte ${offset}; its feed had other wallets, or a recovery has discarded its epoch`;
  throw new ButtonwoodError("HISTORY_CHANGED", reason);
}

/** Durably writes `line` at `offset`, and returns the offset after it. */
async function writeLine(file: FileHandle, offset: number, line: string): Promise<number> {
  const bytes = Buffer.from(`${line}\n`);
  const { bytesWritten } = await file.write(bytes, 0, bytes.length, offset);
  if (bytesWritten < bytes.length)
    throw new Error("--journal-file or its .hashes file accepted only part of a line");
  await file.datasync();
  return offset + bytes.length;
}

/** Throws if `served` contradicts the entries of `known`, as after a recovery that has lost some. */
function checkRegistry(known: Client["registry"], served: Client["registry"]): void {
  const index = known === served ? -1 : known.findFork(served.encodedEntries);
  if (index < 0) return;
  const reason = `registry entry ${index + 1} is not the one that was read before; a recovery may have discarded that one, and epochs of the journal`;
  throw new ButtonwoodError("HISTORY_CHANGED", reason);
}

function formatJson(value: object): string {
  return JSON.stringify(value, (_, item: unknown) =>
    typeof item === "bigint" ? String(item) : item,
  );
}

async function runFeed(): Promise<never> {
  const { urls, network: networkId, chain, walletsFile, journalFile, apiKeyFile } = readOptions();
  const apiKey = apiKeyFile
    ? await readFile(apiKeyFile, "utf8")
    : process.env["BUTTONWOOD_API_KEY"];
  const wallets = await readWallets(walletsFile);
  const connectClient = () =>
    Client.connect({ urls, networkId, apiKey, fetch: createNetworkFetch(networkId) });
  const client = await connectClient();
  const { registry } = client;
  const network = registry.networkId;
  const journal = await openJournal(journalFile);
  const linePrefix = `${formatJson({ network, chain }).slice(0, -1)},`;
  const hashes = await openJournal(`${journalFile}.hashes`);
  let { offset, lastLine } = await recoverJournal(journal, linePrefix);
  const readLastHash = async () =>
    lastLine && readLineHash(hashes, lastLine.offset, lastLine.height);
  let previousHash = await readLastHash();
  // An empty line without a hash fits every history, so after a possible recovery the replay starts
  // before it.
  while (
    client.registry.hasRetiredAggregatorKey &&
    lastLine?.deposits.length === 0 &&
    !previousHash
  ) {
    ({ offset, lastLine } = await readLastLine(journal, lastLine.offset));
    previousHash = await readLastHash();
  }
  let fromHeight = lastLine ? BigInt(lastLine.height) + 1n : 0n;
  for (;;) {
    console.error(`following chain ${chain} from height ${fromHeight}`);
    try {
      if (lastLine) previousHash ??= await fetchLineHash(client, chain, lastLine);
      for await (const epoch of client.subscribeDeposits({ chain, fromHeight, previousHash })) {
        checkRegistry(registry, client.registry);
        const { height, headerHash } = epoch;
        const deposits = epoch.deposits.filter(({ recipient }) => wallets.has(recipient));
        if (deposits.length > 0 || height % CURSOR_INTERVAL_EPOCHS === 0n) {
          const line = formatJson({ network, chain, height, deposits } satisfies JournalLine);
          await checkExistingLine(journal, offset, line);
          // The hash is durable first, so a crash leaves no line without one.
          if (headerHash) await writeLine(hashes, offset, `${height} ${headerHash}`);
          offset = await writeLine(journal, offset, line);
        }
        fromHeight = height + 1n;
        previousHash = headerHash;
      }
    } catch (error) {
      if (!(error instanceof ButtonwoodError && error.retriable)) throw error;
      console.error(error.message);
      // `client` rejects every response if the lost entries rotate a key. A failed connection decides
      // nothing: the next error repeats it.
      const newClient = await connectClient().catch(() => client);
      checkRegistry(registry, newClient.registry);
    }
  }
}

await runFeed().catch((error: unknown) => {
  console.error(error instanceof Error ? error.message : error);
  process.exit(1);
});
