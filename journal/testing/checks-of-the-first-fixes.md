# Checks of the first fixes after a53b9efc

All testers were models. Three tested 8a118d00 for about 50 minutes, and reported 22 finds. Six new ones then tried to break the fixes for 15 to 25 minutes each, and a seventh the repairs of those, for 15.
**Every one of the seven found a regression or an incomplete fix.** So the next fixes need the same check, with time left to repair what it finds.

## Open, with a known cause

| Id | Cause | To try |
|---|---|---|
| L218 | `list_stranded_funds` tests only `is_chain_closed` | Count every destination that did not answer the export |
| L217 | The error for a missing marker assumes that its branch is the last | Refuse to name a marker while two branches lack one |
| A202 | Any update clears `is_placeholder`, also one that keeps the empty token list | Clear it only when the list changes |
| A245 | `PayoutFile::parse` unescapes the cells before `has_unclosed_quote` compares them with the raw row | Unescape after that check |
| A246 | Statements share the results file's reversible escape | Give them the plain one |
| A243 | With one peer ahead, `has_caught_up` stays true, so `compute_max_time_ms` ignores that peer | Treat it as A241 treats a peer that is behind |
| A244 | By reading: only a credit's deadline limits the draft's timestamp, so a return's reason can be outdated at the seal | Let a returned exit's deadline limit it too |
| H261 | Not traced. It may be a fault of the simulation. | |

## What ran

| Check | Code | Result |
|---|---|---|
| `.ci/run` | dd2f504b | Passed: 1,948 Rust tests and 112 system tests |
| The 467 system tests outside CI | f7fb4d4e | 459 as expected, at load averages of up to 210. Four of the other eight passed on dd2f504b on a quieter machine (H89, H208, H130, S22). Not repeated: H10's two and `map_read_stalls_sequencer.py`, which need idle cores, and the archive's expiry, which the runner's limit had cut off. |
| The history checker, seed 9311 | f7fb4d4e | 84 of 84 promises, over 32,117 calls and 74 faults. It still lacks most of T206's requests in its main load, as far as anyone has checked. |
| 2,000 seeds with `--returns` | 18a345a1 | Passed |
| 100 seeds each: plain, `--recovery --returns`, `--upgrade`, `--placement` | 18a345a1 | Passed |
| 100 seeds each: `--archive --returns`, `--retirement --wallet-keys` | 18a345a1 | One failed in each: A244 and H261 |

Not run: the drill of 300 chains with a log archive, 2,000 seeds spread evenly over the modes, and T202's check of the older deleted tests.
Many new Rust tests were not seen to fail without their fix; for those, only the testers' scripts show the bug on the old executables.

## Cost

Three alternating runs of 15 s on 32 cores, seed 7101. Every check passed. A star marks a run with 4 to 24% steal.

| Scenario | Figure | a53b9efc | dd2f504b |
|---|---|---|---|
| `peak` | p99, ms | 119, 118, 119 | 169, 118, 294* |
| | A chain's CPU for a transfer, µs | 752, 744, 758 | 777, 748, 747* |
| `spam` | p99, ms | 390, 402, 1,000* | 413*, 491, 518* |
| | A chain's CPU for a transfer, µs | 789, 773, 565* | 789*, 777, 813* |

The CPU is unchanged within the noise. The one undisturbed `spam` run of the new code had a p99 a fifth higher, so a regression there is not excluded.
These runs had no log archive, whose uploads rose from 1 to up to 11 a second.
