# A fallback URL of another network gave final errors and wrong balances

An independent tester, a model, got a final `INVALID_SIGNATURE` for executed payments, and a balance of 0, after a failover to an honest gateway of another network.

**Cause.** Only the server that answered `connect` was compared with the pinned id.

**Fix.** Both SDKs send the pinned id in a header, and a server of another network answers `UNAVAILABLE`. Checking each server once was rejected:
the server behind a URL can change.

A server of release 0.2.0 ignores the header. A Rust client on loopback URLs without `expected_network` sends none.

**Tests**, in TypeScript: "each request names the pinned network", and the end of "another network's server, receipts and signatures are refused".
