// What the SDK's tests share: devnet wallets, common actions, and a proxy that alters calls.

import { once } from "node:events";
import { readFile } from "node:fs/promises";
import { createServer, type RequestListener } from "node:http";
import type { AddressInfo } from "node:net";
import { join } from "node:path";
import type { TestContext } from "node:test";
import { Code, ConnectError, createClient, type ServiceImpl } from "@connectrpc/connect";
import { connectNodeAdapter } from "@connectrpc/connect-node";
import { createConnectTransport } from "@connectrpc/connect-web";
import type { Devnet } from "@buttonwood/test-support/devnet";
import {
  type Action,
  ButtonwoodError,
  type ClaimMode,
  generateSecretKey,
  type OperationReceipt,
  type Service,
  Wallet,
} from "../src/index.js";
import { Buttonwood, ErrorSchema } from "../src/proto.js";

/** Alice holds token `N:0` on each chain N, and is every chain's token authority. */
export function readAliceSecretKey(devnet: Devnet): Promise<string> {
  return readFile(join(devnet.directory, "wallets/alice.key"), "utf8");
}

export async function generateAddress(): Promise<string> {
  return (await Wallet.fromSecretKey(generateSecretKey())).address;
}

/** Pays token 0:0 on chain 1. */
export function buildWithdrawal(
  recipient: string,
  amounts: bigint[],
  claimMode: ClaimMode = "automatic",
): Action {
  const outputs = amounts.map((amount) => {
    return { destination: 1, recipient, token: "0:0", amount, claimMode };
  });
  return { kind: "withdraw", outputs };
}

export function requireReceipts(
  results: (OperationReceipt | ButtonwoodError)[],
): OperationReceipt[] {
  return results.map((result) => {
    if (result instanceof ButtonwoodError) throw result;
    return result;
  });
}

/** Yields one copy of `bytes` for each byte, with a bit of that byte flipped. */
export function* iterateMutations(bytes: Uint8Array): Generator<Uint8Array> {
  for (const [index, byte] of bytes.entries()) yield bytes.with(index, byte ^ (1 << (index % 8)));
}

/** Serves on loopback until the test ends, and returns the URL. */
export async function startServer(context: TestContext, handler: RequestListener): Promise<string> {
  const server = createServer(handler).listen(0, "127.0.0.1");
  await once(server, "listening");
  context.after(() => {
    server.close();
    server.closeAllConnections();
  });
  return `http://127.0.0.1:${(server.address() as AddressInfo).port}`;
}

type Call = (request: unknown, options: { signal: AbortSignal }) => unknown;
export type Overrides = (upstream: Service) => Partial<ServiceImpl<typeof Buttonwood>>;

/** Forwards every call to the devnet's first gateway, except those that `override` implements. */
export function createProxyHandler(devnet: Devnet, override: Overrides): RequestListener {
  const upstream = createClient(
    Buttonwood,
    createConnectTransport({ baseUrl: devnet.urls[0] ?? "", useBinaryFormat: true }),
  );
  const forwarders = Object.entries(upstream as unknown as Record<string, Call>).map(
    ([name, call]) => [
      name,
      (request: unknown, { signal }: { signal: AbortSignal }) => call(request, { signal }),
    ],
  );
  const implementation = { ...(Object.fromEntries(forwarders) as object), ...override(upstream) };
  return connectNodeAdapter({
    routes: (router) => router.service(Buttonwood, implementation),
    interceptors: [
      (next) => (request) =>
        next(request).catch((error: unknown) => {
          // The upstream response's headers do not describe the proxy's response.
          if (error instanceof ConnectError) {
            for (const name of [...error.metadata.keys()]) error.metadata.delete(name);
          }
          throw error;
        }),
    ],
  });
}

/** Answers a proxied call with an error of the API. */
export function refuseCall(code: string, retriable: boolean): never {
  const detail = { desc: ErrorSchema, value: { code, message: "injected", retriable } };
  throw new ConnectError("injected", Code.Unknown, undefined, [detail]);
}
