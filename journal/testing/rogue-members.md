# Rogue members

`crates/rogue` holds the chain and the relayer that break the protocol in test clusters. All figures
are from one shared 32-core machine with a load average of 30 to 110, in a release build without
link-time optimization, on 12 chains with 600 transfers/s. Each is a single run unless a range is given.

## Showing that a lie is refused for the right reason

Almost any broken submission is refused, so "it was refused" proves little. Each lie therefore breaks
one rule and names the refusal that it expects. Its witness is what a failed `ChainState::execute`
visited on a copy of the real state, so the checker reaches that rule and not a missing node.

The chain's honest replicas keep running, and often take the height first. The aggregator then answers
`Equivocation` or `AlreadyStored`, which says nothing about the lie, so the liar rebuilds it on the new
header until the answer is conclusive.

- A checker has no state or clock. It attests a rewritten previous header and a future timestamp, and
  only the aggregator can refuse them. Those two go to it with real attestations.
- **Wrong guess:** that another chain's exit is refused by its proof. Ranges tile the positions, so its
  range often covers one that the liar has spent, and the nullifier set refuses it first. The lie
  waited 40 s for an unspent one and gave up. It now expects whichever refusal applies.
- **The check can fail.** With the aggregator's attestation count disabled, the first lie gave
  `isolation: the aggregator certified lie overdraw of chain 1 at height 6`. No other safeguard has
  been removed this way.

## Taking a chain over

Reading the history and then killing the replicas loses any epoch that is certified in between, and
the chain can then never be extended. So the rogue process replaces one follower, replays the history,
and races the sequencer for the next height with an empty epoch. Once that is certified the replicas
can certify nothing more, and only then are they killed. A takeover took 130 ms. It can leave
equivocation evidence, which is true.

An epoch holds either spam or ordinary requests. Ordinary epochs are kept whole. Of a spam epoch only
one run for each destination and one hash for each 512 exits remain: 1/16 byte an exit, and a proof
hashes one block again.

## Spam rate

| Version | Certified exits/s, unthrottled |
|---|---|
| `ChainState::execute` on one thread, 6 checks in flight | 1.35 million |
| Exits hashed on 4 threads through `execute_with`, 8 checks in flight | 3.16 million |

At 3.16 million the source used 52 CPU seconds and 313 MiB for 67 million exits, and the two checkers
61 CPU seconds. That is 23 minutes for 2^32 exits, which `deep-exit-tree` has since certified.

## Effect on other chains

The machine was too busy for these to be more than a first look. Where idle time was sampled, it was
7% to 27% in the runs below 400 ms, and 0% to 3% in those above.

| Fault for 10 to 20 s | Other chains' p99 in each run, ms |
|---|---|
| None | 241, 242, 241 |
| 50 million exits a minute, spread | 374, 323 |
| The same with 3,000 valid claims/s at one chain (12,048 of 29,963 credited, the rest retriable) | 293 |
| 50 million a minute, aimed at one chain | 3,799 (and only 500,000/s certified), 248, 238 |
| 1.19 million a minute, just under quota | 3,216, 1,717, 4,060, 839, 241 |
| Hub flood and 5,000 invalid claims/s (all that were answered were refused) | 303 |

**Open:** four of five runs just under quota were slow. The cluster used less CPU in them than without
spam, and the fifth, with 7% of the machine idle, equalled the run without spam. That points to CPU
starvation by other work, but it has to be confirmed on a quiet machine.

## Bugs found in the system

None: no invalid epoch was certified, and no run broke a check of the history.
