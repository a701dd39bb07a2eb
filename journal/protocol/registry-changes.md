# The latency of a registry change

## Problem

On [separate hosts](../product/placement.md#run-3), each change of the registry raised the p99 to between 0.4 and 1 s: adding or removing a checker,
admitting a member and listing a token.

## Method

`buttonwood-bench run` replayed `peak --seed 1 --duration-s 60` on one machine of 32 cores. Every 5 s a script ran `operator set-quota`,
`operator list-token`, `operator publish` or nothing, and read each node's CPU clock. Other work loaded that machine throughout. So the builds
of a run with 30 chains ran at the same time, and met the same noise. Every run passed every check.

## CPU time

On an idle network of 912 nodes at `0dea60a`, five seconds with a `set-quota` took 10.7 and 10.8 s of CPU time. Five seconds without a change
took 5.7 to 10.0 s. `perf` showed no dominant function.

**That cost is not fixed, and matters without spare cores.** The first and the last build ran at the same time with 300 chains and 1,500 transfers/s
each, on a saturated machine. A change cost each about 2 to 7 s of CPU time. Its worst 3 s window had a p99 of 0.9 to 3.2 s before, and 1.1 to 3.2 s
afterwards. Windows without a change had 130 to 595 ms in both. Which part of the change takes that time is unknown.

## The cause with spare cores

Fetches of the registry are 250 ms apart, because untrusted input can name any version. A caller shares only a fetch that started after
its call, which a final error needs. But a caller that needed just one version used the same path. If it arrived during the first fetch, it
waited 250 ms for the second, although the first brought its version. Checkers, relayers and sequencers did so, and so did the Rust client,
in which every reply under the new version fails its first check.

## Changes

| Build | Change | p99 of the second of each change, ms | Worst 3 s window |
|---|---|---|---|
| `0dea60a` | | 264, 415, 379, 372, 338, 360 | 211 to 363 ms |
| With `af76cea` | A caller returns when its version arrives. A gateway fetches every 100 ms, as it does the status. | 173, 181, 179, 243, 204, 207 | 129 to 229 ms |
| Also | Sequencers keep their connections to the checkers. The operator's pushes are 2 ms apart. | 188, 159, 177, 192, 172, 227 | 127 to 196 ms |

That run had 30 chains and 1,500 transfers/s. Its windows without a change had 126 to 260 ms. **The last row has no measurable gain at this size.**
An earlier run of the first two builds had 350 to 383 ms against 147 to 211 ms for four changes. Other work then saturated the machine, and
both had 4 to 7 s, with or without a change.

With 300 chains and 15,000 transfers/s, the builds ran a few minutes apart, and the first met more noise:

| p99 of the worst 3 s window, ms | `set-quota` | `list-token` | No change |
|---|---|---|---|
| `0dea60a` | 431, 540, 420 | 437, 509, 348 | 167 to 302 |
| With `1fc0f7e`'s change | 156, 149, 159 | 203, **712**, 253 | 127 to 159 |

An earlier run of `0dea60a` had 344 to 553 ms for four changes. In five more runs, other work saturated the machine. One, with `af76cea`, had 357 to 854 ms
for changes and 248 to 347 ms without. Three of the new builds had 1 s or more without a change, and one of `0dea60a` was as short of CPU time.

`deploy apply` also pushed all moved nodes' records at once when it added a checker, before its gradual publication. That explains why the latter
showed no gain. It now comes first, which was not measured.

## Not changed

- A client's fetch still waits up to 100 ms for its gateway's next one.
- Listing a token changes every default filter, so each destination subscribes to each source again: 89,700 subscriptions at 300 chains.
  That is the likely cause of the 712 ms.
- A change of a setting does not touch the registry. Its 404 ms probably come from restarting all of a host's nodes at once.

## At 4,000 chains: a proxy on each host

Listing a token or admitting a chain raised the p99 from under 0.5 to 3.7 s on 30 hosts. A sequencer closes its idle connections to the aggregator. So all 4,000 dialled its leader at once for the new entry, and
each stopped certifying until it had that entry.

| Option | Verdict |
|---|---|
| Keep those connections | 4,000 idle connections at the leader, and as many handshakes after each of its failovers |
| The checker adds the entries to its answer | A bundle or a client often names the version first |
| Pull from the checker's own registry | A checker that has missed a recovery would hand out replaced entries |
| **The checker on the sequencer's host repeats the call to the aggregator, once for all its callers** | One call for each host and 50 ms. A sequencer that lacks the version afterwards asks the aggregator itself, and so does one that needs the *latest* version. |

**That alone did not lower the clients' p99:** 3.5 s for a listing and 3.2 s for an admission, on other machines whose usual p99 was 1.0 s. The aggregator's CPU no longer rose, and certification's p99 over the run stayed
within 150 ms. Every client, too, fails its next check under the new version, and then downloaded the genesis and 12,000 addresses to get one entry. The Rust SDK now asks with `is_refresh`, which leaves those out.

**That did not lower it either:** 4.0 s against 3.9 s without it, in one run each on the same machines. So both guesses were at most part of the cause, which is still open. Both changes stay, because they remove work that grows with the chains:
the aggregator's handshakes, and a download of megabytes that each client repeated every minute for its clock.
