# Booking times and statements

**Problem.** A history dated an entry by its header's `timestamp_ms`, the last checkpoint time that the chain had heard. Independent testers, which were models, saw debits dated up to 2.8 s before they
were sent, and a credit 2.7 s before its debit (F2). There was no statement by date: a user paged a whole history, whose sum lacked the genesis.

## Booking time

| Option | Result |
|---|---|
| A fresher `timestamp_ms` | Rejected. It would cost an idle chain a message for each payment, and still be no common order. |
| The sequencer's clock at the seal | Rejected. Members' clocks differ, and only some epochs store it. So the two stages of a commit have no time. |
| The time of the certifying checkpoint | Chosen. It never decreases, a credit cites its debit's checkpoint, and every stored certificate has it. |

A history's page token hashes its entry, and released tokens never expire. Adding a field to the entry would have voided them all, so the hash now names its fields.

## Opening balances

| Option | Cost | Result |
|---|---|---|
| Store each balance by height | A further write for each transfer, and a migration of all history | Rejected: the main job would pay for it |
| Sum forward from the genesis | All entries before the period, and the genesis, which may have a gigabyte | Rejected: yesterday's statement would be the slowest. The simulation's check does this, so that it shares no method with the chain. |
| A chain's totals from the witnesses after the period | Until each token has been touched, which may be never | Not built. It helps no wallet. |
| Revert from the current balances | All entries since the period's start | Chosen. Nothing new is stored, and the genesis needs no special case. |

The chain does the sums, so that a plain JSON client gets them, and the page token carries the state, so that any gateway or sequencer continues. The sums wrap, because the entries are reverted oldest first. There are no gross totals
in the API: they can pass 2^128, and one junk token would then fail a chain's statements.

The period is read twice, once for the balances and once for the entries. That lets each format start with its balances, and gives the SDKs something to check: a missing, repeated or altered entry of the second pass fails.

A paused chain has applied epochs that may never be booked. Its first call reverts them from the same view as it reads the balances from, because an abandonment can replace them between two calls.

## Incomplete periods

A flag `is_complete` was the first design. A CSV has no place for one, and camt.053 importers ignore notes. So an incomplete period has no statement, and a request without an end gets one that is complete.

**A wrong guess.** The command first started a default period at the genesis's time. The aggregator steps back from a fast clock's genesis, so early entries could have fallen into the opening balance. This was found by reading, and has no test.

**A tester's find.** A period in 2020 showed the genesis allocations as its balances. The gateway now refuses a period that has no epoch and ends before the genesis's time.
The tester also took 75 consecutive statements under load and 5 leader kills, and they matched an independent ledger of 23,179 payments.
It also checked a paused chain, a recovery between pages, 360 mutated page tokens, and data of 0.3.0 with wiped replicas, but no object store.

## camt.053

An address has 41 characters and an account id at most 34, so the id is a hash, and the address a proxy. Rounding an amount to the schema's 5 decimals would be a wrong answer, so the command refuses, and offers base units.

## Measurements

A release build ran a devnet of three chains and the command, all on two cores of a 2.8 GHz Xeon. The machine's load average was 80 to 130 from builds, so **the times are noisy**. Two payouts to 50,000 skewed recipients made the data.
Each statement ran three times with `--output-file`, and camt.053 with `--base-units`. The reader checked every sum.

| A million lines | CSV, 230 MB | JSON, 460 MB | camt.053, 660 MB |
|---|---|---|---|
| A chain's exits | 5.8, 8.8, 10.3 s | 6.9, 11.8, 10.3 s | 6.8, 31.9, 10.9 s |
| A chain's credits | 7.7, 29.1, 9.5 s | 7.4, 16.6, 9.2 s | 7.4, 9.6, 10.4 s |
| 500,000 local transfers | 5.4, 6.9, 6.2 s | 3.9, 6.4, 6.3 s | 7.2, 8.1, 7.2 s |
| One wallet's exits, before the change below | 24.0, 9.8 s | 21.4 s | 16.0 s |

The aim was 10 s for a chain. The first round met it everywhere, and 8 of the later 18 runs missed it. The command's CPU time for one input varied by up to 2.2 times between rounds, which the machine causes. One profiled JSON run took 19.3 s. No quiet machine, no history
in small blocks and no object store was timed.

Reading a wallet's adjacent entries together lowered the CPU time of the two busiest nodes from 11.7 to 8.0 s for that wallet, in one run each of a debug build.

The release build of `416a6585` has that change. On new data, the same two cores and a load average of 40 to 67, 15 of its 18 runs took under 10 s:

| A million lines | CSV | JSON | camt.053 |
|---|---|---|---|
| A chain's exits | 8.3, 8.9, 13.3 s | 7.8, 7.1, 8.3 s | 8.5, 9.5, 10.4 s |
| One wallet's exits | 8.2, 12.2, 8.7 s | 8.3, 9.6, 6.4 s | 8.7, 9.2, 8.9 s |

**What stands in the way.** The command's one thread takes most of the time, with a flat profile: about a fifth for bech32, in both directions, and a fifth for allocations. An encoded form of the entries would save half of that, and become a public
format to keep. An old period of a busy chain needs stored balances, for example one set a day.
