# Final answers of gateways and chains

A review by reading, of the gateway and the chain's public calls. Node records and TLS certificates were not reviewed.

| Final error | Where | Rests on |
|---|---|---|
| Malformed, too large, bad signature, own chain | `parse_*`, `verifier.rs` | The bytes. It says nothing about another signing of the id. |
| Balance, token, cap, authority | `operations.rs` | A certified record, which covers signings with the same or an earlier `valid_until_ms`. [A32](../bugs/A32-quota-reorders-batch.md) broke the order. |
| Unknown or closed destination, over the burst | `fetch_destinations` | Also a registry fetched after the call began |
| `EXPIRED`, `TRANSFER_ID_CONFLICT`, `STAGE_EXPIRED` | `operations.rs`, `submissions.rs`, `reads.rs` | A certified epoch, after the id's look-up |
| `UNKNOWN_CHAIN`; `NOT_FOUND` for other software | `gateway.rs` | A fetched registry; the chain's cached record. Retriable for operations. |
| `REFUSED_BY_POLICY`, a spent range | `submit_claim` | Confirmed leadership and token listings. A stored credit wins. |
| `INVALID_PROOF`, `UNCERTIFIED_PROOF` | `verify_claims` | The bytes, under the registry version that they name |
| `NOT_FOUND` for a position or chunk | `exports.rs`, `read_exits` | The genesis, or confirmed leadership |
| A stale policy update | `policy.rs` | Confirmed leadership |
| A closed chain in a search or listing | `chain_search.rs`, `unclaimed.rs` | A fetched registry, since [A33](../bugs/A33-stale-gateway-lists-settled-transfer.md) |
| A hub call's signature, witness or nonce | `hub.rs` | A fetched registry; the process's nonces |

| Error or timeout taken as a value | Effect |
|---|---|
| A chain in a search, an output with `allow_partial`, the end of an index search | Named in the response |
| `GetNetworkInfo` | No checkpoint, and the cached registry |
| The first survey takes over 6 s, or a probe fails | **`GetNetworkStatus` lists no undelivered exit for it.** Not reproduced. |
| A long poll, `GetIncomingExits` | Empty, as documented |
| Time renewal, an unreadable map node | A retriable error |
| An aggregator's log directory cannot be listed | Counts as empty, which halts rather than signs |

| Accepted by the cached registry | Effect |
|---|---|
| An open destination | A38 |
| A checkpoint of a key retired since | The claim is abandoned before certification |
| A hub call of a chain key retired since | It reads public data and uses the allowance. The hub checks submissions again. |

| Repeated field | Bound |
|---|---|
| `operations`, `wallets` | 10,000 |
| `outputs`, `claims`, a proof's exits, `transfer_ids`, `positions` | 1,000 |
| `kinds` | 100 |
| A policy's lists; a hub call's headers | `MAX_POLICY_ENTRIES`; the aggregator's request size |
