# Pushed delivery

## The problem

Every destination subscribed to every source and rescanned it, every relayer searched for every sequencer, and every gateway fetched two vectors of all chains from every chain.
The default pools grew with the chains too: 40 relayers and 27 gateways at 4,000. So an idle network cost the square of its size, and 3,000 chains did not start on 192 cores.
Nothing said "this source has exits for you", so everything polled ([the earlier design](delivery.md)).

The rule now: an idle chain costs a constant, and a pair has messages, timers and state in a hub node only while it has unacknowledged exits.

## The design

[The manual](../../docs/delivery.md) describes it. It is a sliding window with selective acknowledgement, in which the sender holds all of the state.
A position leaves a source's table for one of two reasons: the destination says through a gateway that it is claimed in a certified epoch, or the source's own history has nothing to deliver there.
Everything else, including every message of a relayer, only moves it between *unsent*, *sent*, *unknown* and *held*.

The first design had more parts. These were dropped on paper, so none of them has a measurement.

| First design | Built instead | Why |
|---|---|---|
| A small allowance for pushes, and pulled subscriptions beyond it | The whole credit window is implicit | A source already had that window without asking. One path has no switch between two, and a relayer holds no subscription for a pair. |
| Cursors and lowest held positions at the destination, and acknowledged cursors at the source | One stored value at the source | The nullifier set already says what is claimed. Abandonment needs no code, because only certified claims are acknowledged. |
| Relayers keep 2 s of bundles for replay, and a new source publishes its last seconds again | Every failure sends an urgent notice | No buffer, and nothing is sent twice on suspicion. It costs one more round trip, within the old tests' limits of 60 to 330 ms. |
| Subscriptions at one relayer a zone, by rendezvous hashing | Subscriptions at all, and the source chooses | The connections exist anyway. An epoch leaves in one message, and a change of relayer needs nobody's agreement. |
| Relayers apply filters | They compare the filter's hash | They parse no bundle, and refused exits stay at their source |
| Gateways exchange notices | Each sequencer dials the first three | A gateway runs the relayer's router unchanged, and needs no routes |
| Notices replace the survey | Sources report late pairs, and the survey's proofs remain | A source's word alone must not fail `status`. A sweep of 50 chains a second still finds a chain that serves no gateway. |

Signed acknowledgements would need no gateway. At 15,000 transfers a second over thousands of chains nearly every transfer is its own pair, and signatures would take about two cores (estimated).

## Measurements

40 chains for 30 s, on 4 cores that both variants shared, on a machine that was busy compiling. Each is one run. Release 0.3.0 was an optimized build, and the new code had `opt-level = 1`,
so the CPU figures favour 0.3.0. The new build also had other changes, of which the end of leaders' periodic pings lowers its segments. The counts are of the whole network namespace, over 15 s.

| | 0.3.0, idle | Pushed, idle | 0.3.0, 50 transfers/s | Pushed, 50 transfers/s |
|---|---|---|---|---|
| TCP segments a second | 2,078 | 1,614 | 4,967 | 3,962 |
| New connections a second | 17.8 | 3.1 | 21.6 | 3.7 |
| Open connections | 1,115 | 970 | 1,184 | 1,036 |
| Relayers, cores | 0.02 | 0.00 | 0.06 | 0.01 |
| Gateways, cores | 0.04 | 0.05 | 0.13 | 0.16 |
| Chains, cores | 0.25 | 0.29 | 0.81 | 1.00 |

Two networks of 160 chains overloaded those cores, and neither variant finished. So these runs do not show the slope.
On paper, an idle sequencer has six connections with a ping every 10 s. An active one adds a push and a receipt for each epoch, and about three messages a second for notices.

## What went wrong

| Wrong guess | Found by | Change |
|---|---|---|
| A range that is missing at the destination was lost | Pausing all relayers: every bundle came twice | A silent relayer's bundles get 4 s, and its late receipts void the notices that overtook them |
| A relayer's correction of the filter comes soon enough | A catch-up read 100 filtered epochs twice | The answer that lists missing ranges names the filter |
| Only late receipts need to lengthen the timeout | A source left two slow relayers in turn | A timeout counts as a wait too |
| A chain pays only for its own messages | Reading the code: a peer can provoke large notices, answers and filters, which use up the budget of the chain's bundles | They are spaced by their size |
| A lying relayer keeps getting bundles in the benchmark | Reading the code: sources remember its losses | The fault stops the other relayers until it has distorted one |

A model wrote the code and the tests, and did that reading.

## Independent test

Another model ran networks of two and three chains as real processes, and compared every recipient's balance with what it had sent. It killed, paused and cut off
all relayers, killed and paused all gateways and either sequencer, and kept a destination down for 150 s. It also tried listings and policy changes while the source, the relayers or the
gateways were down, paused, closed and admitted chains, the fixed cadence, three recoveries in a row, an upgrade from 0.3.0, and random faults. No exit was lost or credited twice.

It found one regression. One client sent 10,000 exits a second, of which the destination's minimum refused every other, and the destination restarted with a window in flight.

| Build | The 15,000 lost exits, among them 9 of other clients |
|---|---|
| 0.3.0 | Credited within 4 s |
| Pushed delivery | Still waiting after 268 s, of which the last 200 s had no load. `status` failed. |
| With the fix | Credited within 3 s, or 30 s while three such networks shared three busy cores |

Merging ranges forgot which of them a relayer had reported as committed, so the lost ones queued behind every later gap. Merges now keep the two kinds apart,
and an urgent notice merges consecutive suspect ranges if they do not fit. The random faults of the mock network never reach 4,096 ranges, so they could not find it.

100,000 held exits that alternate with credited ones took 76 s after their release. Release 0.3.0 credited 55,000 of them in 130 s.

## What stands in the way

[Delivery at scale](delivery-at-scale.md) has since eased the second, third and fourth of these.

- **Held exits never become free.** Such a pair sends a notice every 30 s until the filter changes, even after a manual claim. One range covers all of its held exits, so a change examines every gap between them.
- **Notices follow gaps.** A source that alternates accepted and refused exits at over about 2,000 a second outruns the acknowledgements. Credits and repairs continue, but the stored progress falls behind, and a gateway has to examine every unacknowledged exit before it finds an undelivered one.
- **A recovery, and the first start on older data, examine every gap of every pair that has traded.**
- **The first gateway carries all notices.** At 4,000 active chains that is about 12,000 messages a second.
- **40,000 chains** need 40,000 connections at each relayer and at three gateways, twice a process's 20,000 descriptors, and the gateways' sweep takes 800 s. The routers would then have to be sharded by destination.
