# Delivery of automatic claims

[Pushed delivery](pushed-delivery.md) has replaced this design.

## Problem

300 chains form 89,700 pairs, and at peak nearly every bundle holds one exit. Delivery must not cost a
connection, a timer or a history read for each pair, and no lying source, relayer or destination may
delay another pair.

## Decisions

**One rule at three parties.** A `Subscription` is an id, a credit and a list of gaps; a cursor is one
open-ended gap, and a rescan is a subscription that gets no more credit. Source, relayer and destination
apply the same `accept_bundle`. A source that overruns its credit, repeats an exit or names another chain
is disconnected by the relayer, so the same violation at a destination is always the relayer's fault.

**The relayer decodes bundles.** Opaque bytes were rejected without a measurement: the relayer would have
to trust the source's exit count and last position, and a source could then get an honest relayer blamed.

**Blame.** An invalid proof, or an exit that only a rescan finds, can come from the source or the
relayer. The destination suspends that source with backoff, and changes relayer on evidence about one
source at most once in 300 s. Verifying proofs at the relayer was rejected: it needs a current registry,
and does not help against a source that answers rescans but not subscriptions.

**Finding a sequencer.** Polling three replicas every 100 ms would take up to 27,000 TLS handshakes a
second while 300 chains start (computed for 3 relayers). Instead a replica that is not the sequencer sends
a redirect and keeps the connection for 5 s, and says `Serving` as soon as it is elected. A simulation test
requires a credit within 60 ms of the election.

**No history read in steady state.** The first exit of an epoch to a destination carries `range_start`,
and the publisher remembers where each destination's last deliverable exit ended. A subscription past
either takes the new epoch directly. The same index answers rescans of open-ended gaps, and remembers
runs of filtered exits so that rescans do not read them again. The remaining look-ups run one at a time,
in turns by relayer and destination, within 50% (catch-up) and 10% (rescans) of the time.

**Slow readers.** Nothing is dropped silently and no connection is closed. When a destination's queue at
the relayer is full, that one pair is cancelled at the source and resumes from the forwarded position.

**A dropped bundle.** Resubscribing from the sink's cursor is not enough, because a later bundle may have
committed and moved it. The destination keeps the position before the first failed bundle.

**Every third rescan asks the primary.** With two relayers, a destination that has left a lying one would
otherwise send all its rescans to it, and the gaps that it left would never close.

## Measurements

A throwaway program ran 300 publishers and subscribers on 8 threads and 3 relayers with 2 threads each, in
one process over loopback TLS. History and sink were in memory and nothing was verified. 70 epochs were
published every 25 ms for 8 s, to uniformly random destinations. Latency runs from publication to
`submit`. The 32-core machine was shared (load average 24 to 42), and each row ran only twice, so small
differences mean nothing. Every exit arrived in every run; rescans delivered none; there was one history
look-up for each pair at start-up and none afterwards.

| Exits/s | Linger | p50 ms | p99 ms | Relayers, cores | Chains, cores |
|---|---|---|---|---|---|
| 14,000 | 0 ms | 1.7, 2.7 | 3.5, 9.9 | 0.67, 0.67 | 0.78, 0.83 |
| 14,000 | 5 ms | 7.2, 9.1 | 13.4, 18.1 | 0.65, 0.61 | 0.78, 0.80 |
| 201,600 | 0 ms | 9.6, 13.9 | 21.0, 66.6 | 2.82, 2.17 | 2.48, 2.58 |
| 201,600 | 5 ms | 9.7, 11.0 | 15.7, 27.7 | 2.14, 2.22 | 1.91, 2.02 |

The guess that the linger saves much at 14,000 exits/s was wrong for this load: a destination gets about
1.2 bundles from a checkpoint, so there is little to coalesce, and the linger adds 6 ms. At 201,600 exits/s
it saves about a fifth of the chains' CPU time. The default stays at 5 ms until it is measured with skewed
load and one process for each chain, where a wake-up costs more.

With no traffic, keepalives and rescans together took 0.26 cores in the relayers and 0.22 in the chains
(one run). How that divides between the two was not measured.

## Release 0.2: isolation and failover

Simulated times are those of the tests in `crates/relayer/tests/delivery`.

| Problem | Change | Before | After |
|---|---|---|---|
| A relayer names the busiest destination and takes a source's look-ups | Each relayer has its own look-up loop and budget | 1 of 300 epochs in 450 ms | All 300 |
| A destination's look-ups take 100 ms each | Turns are by time, not by count | 4 of 300 in 2 s | All 300 |
| A source's sequencer is silent | Its successor announces itself | Pings of 1.5 s | Under 100 ms after the election |
| A relayer is silent | A probe races a connection to the next relayer | Pings of 1.75 s | Under 330 ms |

A fair share of one look-up loop was rejected: against one honest relayer a liar would still get half.

**Backlogs.** Moving the cursor to the newest exit would leave the backlog to rescans after a failover. So the subscription
stays in order, and one bundle of each new epoch is also sent ahead of it, on the same credit. Those exits arrive twice, and
the second copy is skipped. The destination's budget for the source lets recent exits pass too.

Measured on a 3-chain devnet of release builds, on a machine at load 60: chain 1 was paused, sent 722,000 transfers and resumed,
and `buttonwood transfer` was repeated for 15 s. Without a backlog the command took 250 ms. Every final balance was exact.

| Build | First transfer | Median |
|---|---|---|
| 0.1.0 | 16.6 s | Only one finished |
| Ahead of the backlog at an epoch's publication and at a new subscription | 14.9 s | Only three finished |
| Also when credit returns (two runs) | 1,112 and 664 ms, which include the chain's resumption | 254 and 254 ms |

Sending ahead only at publication was a wrong guess twice, and its first simulated test passed each time: the first transfer is
certified before the subscription exists, or while the window is still full. The source now keeps its last 2.5 s of epochs for both cases.

## Release 0.2: cost

One release build of `b99894e` with temporary switches, on a shared machine at load 60 to 80. Idle figures are 30 s of a 100-chain
devnet, one run each, from `/proc/PID/schedstat`. Chains count their main threads.

| Idle | Relayers: millicores, context switches a second | Chains |
|---|---|---|
| All changes | 33; 404 | 426; 4,036 |
| With pings every 750 ms, not 3 s to sources and 1.5 s to relayers | 65; 1,063 | 462; 4,716 |
| With idle rescans every 5 s, not 15 s | 63; 636 | 475; 4,484 |

Under load the gains were below the noise. These are `peak` at scale 0.1 for 18 s, and every run passed its checks:

| Change | With it | Without it |
|---|---|---|
| No pause of 5 ms after a message: relayers' µs a transfer | 94, 75 | 110, 95 |
| The same: chains' µs a transfer | 1,471, 1,312 | 1,409, 1,389 |
| Waking only the loop that has work: chains' µs a transfer | The same two runs | 1,456 |
| Pushed subscription pages: chains' context switches a second | 10,317, 7,030, 10,821 | 8,552, 10,146, 10,985 |

The number of epochs followed the machine's load, which hides the last row. By count, pushing removes up to 31 of 32 polls. It is part
of RPC (`transport/src/series.rs`), because a channel of its own would have needed its own leader search and failure detection.
A page above 512 KiB ends a series, so a very busy chain still sends one page a round trip.

**One destination's sources are not split over relayers.** During the catch-up above the relayers used 0.6 µs an exit, which
extrapolates to 0.2 cores and 40 MB/s at 350,000 exits a second. Splitting would make a busy chain depend on every relayer's host. The limits that did
apply were raised instead: the window follows the quota, the relayer's queue follows the window, and a destination accepts
20,000 messages a second, not 4,000. That rate itself was not run.

## Limits

- The first exit that a relayer withholds from an idle destination waits up to 19 s for a rescan.
- Filtered exits do not move a destination's cursor, so a source's new sequencer reads a trailing run of
  filtered epochs once more before it delivers to that destination.
- Recent gaps are listed at 64 for each source in three rounds. If manual or filtered exits create lasting
  gaps faster, the listing falls behind, and so does the recovery of an exit that a relayer skipped.
