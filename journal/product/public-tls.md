# TLS on public ports by default

Receipts carry proofs, but errors do not. On 0.1.0's default plain HTTP, anyone on the path could answer a withdrawal
with a final error while passing it on, and the wallet would pay again. The test
`exposed_ports_serve_tls_that_clients_verify_from_the_network_id` got HTTP 200 without TLS on `c15b583`.

| Option | Verdict |
|---|---|
| Sign errors | Rejected. It costs a signature for each refusal, the cheapest thing to provoke, and leaves balances and "not claimed" forgeable. |
| One authority for the network, endorsed by the operator | Rejected. X.509 binds names, not ports or roles, so a chain's replica could pose as the gateway on its host, and a member could ask for the gateway's name. It also adds a secret, and a step to admission and replacement. |
| The node's Ed25519 credential as the certificate's key | Rejected. Browsers do not offer Ed25519 in the handshake, so the explorer would not open even with an exception. |
| The genesis in a certificate extension | Rejected. The genesis grows with the chains, past rustls's 64 KiB limit on a handshake message. |
| A P-256 key derived from the credential, with a proof in a separate call | Chosen. There is no new file, and a 0.1.0 node needs one configuration key. |

The signature is deterministic, because OpenSSL trusts a self-signed leaf only if the CA file has the same bytes.

Costs: the Rust SDK opens three connections in a row for one, and downloads the genesis once more. A client that knows only
the network id cannot learn that a credential or an operator key was revoked, since the impostor supplies the registry.

## Retired operator keys

At first any operator key, current or retired, could vouch for a certificate, because a node's record outlived the key that had signed it.
Each connection also took its registry from the server that it was checking. So a rotation did not help even a client that had seen it:
`a_client_that_knows_of_a_rotation_refuses_a_certificate_under_the_retired_operator_key` accepted an impostor, as did its TypeScript twin.

| Option | Verdict |
|---|---|
| Accept a retired key only for a record that the client already holds, as nodes do | Rejected. The impostor cuts off one gateway, and poses as a second that the client has not used yet. |
| Pin the valid records in the rotation's registry entry | Rejected. The SDKs of 0.1.0 could not decode the entry. |
| Give each node a new incarnation | Rejected. That fences every replica, and changes every certificate. |
| Sign the same records again, and verify with the client's own registry | Chosen. No format changes, and the certificates and CA files stay. |

Nodes compare records without their signatures, and keep the current key's signature in `learned.bin`. The cost: from the rotation until a
node has its new signature, clients cannot open a connection to it. The command pushes it at once. If the command is killed in between, that lasts until it is repeated.

A new client still accepts an impostor that withholds the rotation. No certificate rule can prevent that, and such an impostor can forge
receipts too, by rotating the aggregator's key in its own copy of the registry. A CA file prevents it.
