# Honest exports and receipts failed verification

Two independent testers, models, found these.

| Result | Cause | Fix |
|---|---|---|
| An export through a partitioned gateway failed its audit | Its header had that gateway's registry, and its epochs came from another | The header has the client's registry, which has verified the last certificate |
| Receipts of one `submitBatch` failed with the registry at its end | The aggregator's key was rotated after they arrived | If the registry changed, the call submits again each operation whose receipt no longer verifies |

**Cost.** A batch that spans a rotation is partly sent twice. If that repeat times out, the result is a retriable error instead of the earlier receipt.

Rust's `submit_batch` is unchanged, so its earlier receipts verify only with the registry from before the rotation.

**Tests.** `an_export_through_a_server_with_a_stale_registry_passes_its_audit`, and "all receipts of a batch verify with the registry at its end".
