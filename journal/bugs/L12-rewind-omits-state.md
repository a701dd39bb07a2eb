# A rewind does not restore all state of the cut

Three independent testers, all models, found one part each on 71e131e. In each, only the aggregator lost its disks.

| Script | How it showed | Cause |
|---|---|---|
| `recovery/committed_before_cut_is_lost.py` | A paused chain's `COMMITTED` withdrawal became `UNKNOWN` | The chain discarded every epoch above its certified header |
| `recovery/backlog_skipped_after_recovery.py` | About 300,000 exits stayed uncredited, with a healthy status | A cursor fell only to its source's last claim, and new exits are claimed ahead of a backlog |
| `recovery/refusal_lost_in_recovery.py` | A refused operation executed | Its record expired under clocks that were ahead, and the recovery moved the time back |

## Fixes

**Committed epochs.** `Rewind` stops at the last epoch from before the cut, and one `Replay` command executes those above the certified
header again, under the loss's registry version. An epoch that stores a lost certificate is never kept, which bounds them to 64.

The first design compared the epoch's timestamp with the cut. That timestamp is up to 5 s old, so an idle chain's first payment after a
backup would often survive, although the docs say that it has not happened. The sequencer now logs the epoch's *seal time* if the timestamp lags
by over 100 ms. My first version did so only for operations, and an existing test then found a manual claim that survived.
It also logged the time of the epoch's first operation. A later tester, a model, showed with `recovery/operation_after_cut_survives.py` that at the
fixed cadence a payment from 1 s after the cut then survived in the same epoch.

**Cursors.** Each reverted automatic credit lowers its source's cursor. Manual exits do not, because a year-old one would repeat a year of
deliveries. A forged delivery can skip a backlog without crediting any of it, so an abandonment returns that source to its first gap.

**Refusals.** A deleted record goes to one of 65,536 buckets, which keeps the one with the latest `valid_until_ms`. A sequencer loads those
that its timestamp has not passed. The same id gets its recorded code, and another id of that bucket a retriable error. Rejected: one limit for
the whole chain, because clocks that were a year ahead would stop ordinary payments for a year; and keeping every record, because refusals are free.

## Cost and limits

- Two commands and two tables. One row for each epoch with a lagging timestamp, and two reads for each expired refusal. Speed was not measured.
- An operation from up to 100 ms after the cut can survive. That is about 1 s if the sequencer's clock is wrong, and 5 s in an epoch of an earlier release.
- A sequencer's clock that is up to 1.5 s ahead moves its chain's cut back by as much.
- A chain that missed two recoveries knows only the second cut, and keeps its uncertified epochs from just after the first.

## Tests

`simulation::lost_history`, and the two cursor tests in `chain/src/state/machine/rewind.rs`. The five tests of this bug each failed before their fix.

The simulation's random faults never accept a loss. The test that compares every row after a rewind used epochs without cursors or
refusals, and the test of an expired refusal had no clock that was ahead.

The recovery drill required the bug: it expected only its own new exit on each chain after the cut, and failed with 14 exits on 6 chains once
committed ones were kept. It now subtracts the exits of epochs whose timestamp is at most the cut's, and still requires exactly one a chain.
A reviewer noted that timestamps lag, so that count could hide an exit from after the cut. The drill now also requires, from the load's history, that each of those exits
was sent at most 100 ms after the first receipt that the cut lacks.
