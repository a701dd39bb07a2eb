# The latency of a registry change

## Problem

On [separate hosts](placement.md#run-3), each change of the registry raised the p99 to between 0.4 and 1 s: adding or removing a checker,
admitting a member and listing a token.

## Method

`buttonwood-bench run` replayed `peak --seed 1 --duration-s 60` on one machine of 32 cores. Every 5 s a script ran `operator set-quota`,
`operator list-token`, `operator publish` or nothing, and read each node's CPU clock. Other work loaded that machine throughout. So the builds
of a run with 30 chains ran at the same time, and met the same noise. Every run passed every check.

## A wrong guess: CPU time

On an idle network of 912 nodes at `0dea60a`, five seconds with a `set-quota` took 10.7 and 10.8 s of CPU time. Five seconds without a change
took 5.7 to 10.0 s. `perf` showed no dominant function. A few CPU seconds cannot delay 96 cores by 250 ms.

## Cause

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

With 300 chains and 15,000 transfers/s, `0dea60a` had 392 to 593 ms in the worst second of each of four changes, and about 120 ms in quiet ones.
Three further runs of that size were void: other work left them a third of the CPU time that they need, and their p99 was over 1 s throughout.

`deploy apply` also pushed all moved nodes' records at once when it added a checker, before its gradual publication. That explains why the latter
showed no gain. It now comes first, which was not measured.

## Not changed

- A client's fetch still waits up to 100 ms for its gateway's next one.
- Listing a token changes every default filter, so each destination subscribes to each source again: 89,700 subscriptions at 300 chains.
- A change of a setting does not touch the registry. Its 404 ms probably come from restarting all of a host's nodes at once.
