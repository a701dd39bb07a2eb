// For Node.js: a `fetch` that also accepts the self-signed certificates of one network's servers.

import { X509Certificate } from "node:crypto";
import { Agent, type Dispatcher, fetch as fetchWithUndici, type RequestInit } from "undici";
import { createService } from "./caller.js";
import { checkProof } from "./error.js";
import { Registry } from "./protocol/registry.js";
import { verifyTlsCertificate } from "./protocol/tls-certificate.js";

const CERTIFICATE_TIMEOUT_MS = 10_000;

function bindDispatcher(dispatcher: Dispatcher): typeof fetch {
  return (input, options) =>
    fetchWithUndici(input as string, {
      ...(options as RequestInit),
      dispatcher,
    }) as Promise<unknown> as Promise<Response>;
}

function isSelfSignedError(error: unknown): boolean {
  const cause =
    error instanceof Error ? (error.cause as NodeJS.ErrnoException | undefined) : undefined;
  return cause?.code === "DEPTH_ZERO_SELF_SIGNED_CERT";
}

/** Returns a dispatcher that trusts only the certificate that `networkId` proves for `url`. */
async function createPinnedDispatcher(url: URL, networkId: string): Promise<Dispatcher> {
  // The response proves itself, and this connection carries no other call.
  const unverified = new Agent({ connect: { rejectUnauthorized: false } });
  try {
    const service = createService(url.origin, bindDispatcher(unverified));
    const { network, encodedCertificate } = await service.getTlsCertificate(
      {},
      { timeoutMs: CERTIFICATE_TIMEOUT_MS },
    );
    checkProof(network !== undefined, `${url.host} sent no genesis with its certificate`);
    const registry = new Registry(
      networkId,
      network.encodedGenesis,
      network.encodedRegistryEntries,
    );
    const certificate = verifyTlsCertificate(registry, url, encodedCertificate);
    return new Agent({ connect: { ca: new X509Certificate(certificate).toString() } });
  } finally {
    await unverified.destroy();
  }
}

/** Pass the result to `Client.connect` as `fetch`. */
export function createNetworkFetch(networkId: string): typeof fetch {
  const defaultDispatcher = new Agent();
  const dispatchersByOrigin = new Map<string, Dispatcher>();
  return async (input, options) => {
    const url = new URL(input as string);
    try {
      return await bindDispatcher(dispatchersByOrigin.get(url.origin) ?? defaultDispatcher)(
        input,
        options,
      );
    } catch (error) {
      if (!isSelfSignedError(error)) {
        // The server may have changed to an authority's certificate.
        if (!options?.signal?.aborted) dispatchersByOrigin.delete(url.origin);
        throw error;
      }
    }
    // The handshake failed, so the request has not been sent.
    const dispatcher = await createPinnedDispatcher(url, networkId);
    dispatchersByOrigin.set(url.origin, dispatcher);
    return bindDispatcher(dispatcher)(input, options);
  };
}
