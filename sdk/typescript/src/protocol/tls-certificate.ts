// The proof that binds a node's self-signed certificate to the network id.

import { hex } from "@scure/base";
import { bool, bytes, optional, string, U8, U16LE, U32LE, U64LE } from "micro-packed";
import { checkProof } from "../error.js";
import { buildStatement, Domain, isSignatureValid } from "./hashes.js";
import type { Registry } from "./registry.js";
import {
  createEnumCoder,
  createStructCoder as struct,
  decodeValue,
  publicKeyCoder,
  signatureCoder,
} from "./values.js";

const INCARNATIONS_PER_OPERATOR_KEY = 1_000_000n;

const groupCoder = createEnumCoder({ aggregator: struct({}), chain: struct({ chain: U32LE }) });
const poolMemberCoder = struct({ index: U16LE });
const recordCoder = struct({
  node: createEnumCoder({
    operator: struct({}),
    replica: struct({ group: groupCoder, index: U8 }),
    checker: poolMemberCoder,
    relayer: poolMemberCoder,
    gateway: poolMemberCoder,
  }),
  incarnation: U64LE,
  address: string(U32LE),
  publicAddress: optional(bool, string(U32LE)),
  credential: publicKeyCoder,
});
const certificateCoder = bytes(U32LE);
const signedCertificateCoder = struct({
  certificate: certificateCoder,
  signature: signatureCoder,
  record: recordCoder,
  recordSignature: signatureCoder,
});

/** Returns the certificate in DER, if the operator has assigned the address of `url` to its node. */
export function verifyTlsCertificate(
  registry: Registry,
  url: URL,
  encoded: Uint8Array,
): Uint8Array {
  const { certificate, signature, record, recordSignature } = decodeValue(
    signedCertificateCoder,
    encoded,
  );
  const networkId = hex.decode(registry.networkId);
  const recordStatement = buildStatement(Domain.nodeRecord, networkId, recordCoder.encode(record));
  checkProof(
    record.incarnation / INCARNATIONS_PER_OPERATOR_KEY <= registry.operatorKeyIndex &&
      isSignatureValid(registry.operatorKey, recordStatement, recordSignature),
    `the node record of ${url.host} is not signed by the operator's current key`,
  );
  const statement = buildStatement(
    Domain.tlsCertificate,
    networkId,
    certificateCoder.encode(certificate),
  );
  checkProof(
    isSignatureValid(record.credential, statement, signature),
    `the certificate of ${url.host} is not signed by its node's credential`,
  );
  const [, host, port] = /^(.*):(\d+)$/.exec(record.publicAddress?.toLowerCase() ?? "") ?? [];
  // A gateway may be behind a forwarded port. A replica could pose as a gateway on its host.
  checkProof(
    host === url.hostname && (record.node.kind === "gateway" || port === (url.port || "443")),
    `the certificate at ${url.host} is of the node at ${JSON.stringify(record.publicAddress)}`,
  );
  return certificate;
}
