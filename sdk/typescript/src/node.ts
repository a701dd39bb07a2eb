// For Node.js: a `fetch` that also accepts the self-signed certificates of one network's servers.

import { X509Certificate } from "node:crypto";
import { Agent, type Dispatcher, fetch as fetchWithUndici, type RequestInit } from "undici";
import { BurstLimiter } from "./burst-limiter.js";
import { createService, type NetworkFetch } from "./caller.js";
import { checkProof, createUnavailableError, describeError } from "./error.js";
import type { GetTlsCertificateResponse } from "./proto.js";
import { Registry } from "./protocol/registry.js";
import { verifyTlsCertificate } from "./protocol/tls-certificate.js";
import { PROTOCOL_VERSION } from "./protocol/values.js";

const CERTIFICATE_TIMEOUT_MS = 10_000;

/** A dispatcher that trusts only one certificate, and the operator's key that has vouched for it. */
interface Pin {
  dispatcher: Dispatcher;
  operatorKeyIndex: number;
}

function bindDispatcher(dispatcher: Dispatcher): typeof fetch {
  return (input, options) =>
    fetchWithUndici(input as string, {
      ...(options as RequestInit),
      dispatcher,
    }) as Promise<unknown> as Promise<Response>;
}

function getSocketErrorCode(error: unknown): string {
  const cause =
    error instanceof Error ? (error.cause as NodeJS.ErrnoException | undefined) : undefined;
  return cause?.code ?? "";
}

/** The connection is not authenticated, so its response must prove itself. */
async function fetchUnverifiedCertificate(url: URL): Promise<GetTlsCertificateResponse> {
  const unverified = new Agent({ connect: { rejectUnauthorized: false } });
  try {
    const service = createService(url.origin, bindDispatcher(unverified));
    return await service.getTlsCertificate(
      { protocolVersion: PROTOCOL_VERSION },
      { timeoutMs: CERTIFICATE_TIMEOUT_MS },
    );
  } catch (error) {
    // Connect would pass its own error on as the answer to the caller's request, and anyone on the
    // path can forge that error.
    throw createUnavailableError(`${url.host} sent no certificate: ${describeError(error)}`, error);
  } finally {
    await unverified.destroy();
  }
}

/** Pass the result to `Client.connect` as `fetch`. */
export function createNetworkFetch(networkId: string): NetworkFetch {
  const defaultDispatcher = new Agent();
  /** Concurrent calls share one fetch of a certificate. */
  const pendingPins = new Map<string, Promise<Pin>>();
  const pinsByOrigin = new Map<string, Pin>();
  const limitersByOrigin = new Map<string, BurstLimiter>();
  let knownRegistry: Registry | undefined;

  async function createPin(url: URL): Promise<Pin> {
    const { network, encodedCertificate } = await fetchUnverifiedCertificate(url);
    checkProof(network !== undefined, `${url.host} sent no genesis with its certificate`);
    const known = knownRegistry ?? new Registry(networkId, network.encodedGenesis);
    const registry = known.findSuccessor(network.encodedRegistryEntries) ?? known;
    registry.applyEntries(network.encodedRegistryEntries);
    const certificate = verifyTlsCertificate(registry, url, encodedCertificate);
    const dispatcher = new Agent({
      connect: { ca: new X509Certificate(certificate).toString() },
    });
    return { dispatcher, operatorKeyIndex: registry.operatorKeyIndex };
  }

  function selectDispatcher(url: URL): Dispatcher {
    const pin = pinsByOrigin.get(url.origin);
    const isCurrent = pin && pin.operatorKeyIndex >= (knownRegistry?.operatorKeyIndex ?? 0);
    return isCurrent ? pin.dispatcher : defaultDispatcher;
  }

  const fetchFromNetwork: typeof fetch = async (input, options) => {
    const url = new URL(input as string);
    const dispatcher = selectDispatcher(url);
    try {
      return await bindDispatcher(dispatcher)(input, options);
    } catch (error) {
      const code = getSocketErrorCode(error);
      if (code !== "DEPTH_ZERO_SELF_SIGNED_CERT") {
        // The server may have changed to an authority's certificate.
        if (/CERT|UNABLE_TO_VERIFY/.test(code)) pinsByOrigin.delete(url.origin);
        throw error;
      }
    }
    // The handshake failed, so the request has not been sent.
    const latestDispatcher = selectDispatcher(url);
    if (latestDispatcher !== dispatcher) return bindDispatcher(latestDispatcher)(input, options);
    const pending =
      pendingPins.get(url.origin) ?? createPin(url).finally(() => pendingPins.delete(url.origin));
    pendingPins.set(url.origin, pending);
    const pin = await pending;
    pinsByOrigin.set(url.origin, pin);
    return bindDispatcher(pin.dispatcher)(input, options);
  };

  const fetchWithLimiter: typeof fetch = async (input, options) => {
    const { origin } = new URL(input as string);
    const limiter = limitersByOrigin.get(origin) ?? new BurstLimiter();
    limitersByOrigin.set(origin, limiter);
    return limiter.runRequest(() => fetchFromNetwork(input, options));
  };

  function followRegistry(registry: Registry): void {
    const isLater = registry.version >= (knownRegistry?.version ?? 0);
    if (isLater || knownRegistry?.findSuccessor(registry.encodedEntries)) knownRegistry = registry;
  }

  return Object.assign(fetchWithLimiter, { followRegistry });
}
