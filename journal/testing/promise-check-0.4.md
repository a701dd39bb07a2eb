# Independent promise check of release 0.4.0

The tester was a model that wrote none of the product's code. The final code is `cddebcee`.
**No recorded run lost, doubled or misreported a payment.** Checks of time failed in four runs on starved cores, two of them on the final code. A repeat of one of those with less load passed every check. Two earlier fixes were incomplete, and are fixed again.
The [earlier checks](promise-check.md) cover releases up to 0.3.0.

## Method

The [history checker](../../system-tests/README.md#history-checker) shares no code with the product. It records every request and answer while it injects faults,
replays each chain's final epochs in a model that was written from the documents, and compares each answer with that model and with the order in real time.
Its 63 checks are now 84. All runs had real processes on one machine, on four cores that other work shared, and most had their data on tmpfs.

| Promise | Checks | New load |
|---|---|---|
| P1 to P7, and the API's reads, listings and streams | The earlier 63 | Their payments now have references, terms and every key type |
| P8: an exit is credited, returned or refunded at most once | `single_outcome`, `return_receipts`, `single_repayment`, `refunds` | Wallet states and policies change under returnable payments. A chain is retired with transfers in flight, and `refund` is killed and run twice at once. |
| A claim's outcome follows from its deadline, policy and wallet states | `return_deadline`, `justified_return`, `policy_credits`, `wallet_states` | Claims from 3 s before a deadline until 8 s after it |
| A source credits a return from a chain that it blocks | `return_delivery` | That chain sends other exits meanwhile |
| References, booking times, and statements that add up and never change | `references`, `booking_times`, `statements`, `complete_periods` | Most periods end within a second of the present |
| Outflow limits bind | `outflow_limit` | Withdrawals above the refill, while the operator changes the limit |
| Signed answers, and `refuse_until_ms` | `signed_answers`, `later_signing` | A confirmation races with the funding and with another signing |
| API keys | `api_keys` | 18 methods with a chain's key, a revoked one and none. Every other call has an auditor's. |
| P-256, Ethereum and threshold wallets | `wallet_keys` | Up to 13 forgeries of a transfer, before, with and after valid signings |
| Records and guards | `record_guards` | Two runs compete for one record |
| Waits; no shed, expired or merged call executes twice or out of order | `waits`, `call_timeout`, `call_order`, `single_execution`, `final_error` | Returned and refunded outputs |
| The parallel apply, and the fixes of H115 and R5 | `large_epochs`, `within_quota`, `retirement_proofs` | 6,000 outputs while the checkers are paused, two lowered quotas and a failover. A rotation that one chain misses, before an outage of the aggregator. |

Nodes, hosts and zones are killed, stopped, paused, cut off one way or both, wiped and rolled back. Replicas are restored from backups, hosts are replaced, and clocks are wrong by up to 400 days.
The operator's commands run meanwhile, and some are killed. Each run ends with a crash of every host, and then repeats its refused operations.

`test_checker.py` alters a real history in 101 ways, at least one for each check, and expects that check to fail. Each test has passed, but not all in one run: five were corrected or added after the last whole one.

## Recorded runs

| Commit | Seed | Chains | Calls | Faults | Operator actions | Result |
|---|---|---|---|---|---|---|
| `a53b9efc` | 3 | 3 | 27,458 | 38 | 3 | Three checks of time failed, at a load average of 140 to 1,280 with six system tests on the same cores. The other 77 held. |
| Before `2187c4b1` | 1 | 4 | 40,043 | 50 | 9 | No violation; two checks had no evidence |
| The same | 3 | 4 | 35,027 | 76 | 12 | Two false alarms, see below |
| `2187c4b1` | 7 | 5 | 37,498 | 87 | 14 | No violation; one check had no evidence |
| `2187c4b1` | 10, one fault at a time | 4 | 45,619 | 31 | 7 | All 84 held |
| `a652addf` | 13 | 4 | 39,374 | 73 | 8 | All 84 held |
| `0d58f4ab` | 5101 | 4 | 31,376 | 52 | 13 | `call_duration` failed for 9 calls. The other 83 held. |
| `cddebcee` | 5201 | 4 | 26,421 | 26 | 7 | `call_duration` failed for 457 calls. The other 83 held. |
| `cddebcee` | 5203, one fault at a time | 4 | 26,475 | 10 | 4 | `call_duration` failed for 266 calls, `transfer_deadline` for 28 transfers, and `outage_refusal` for one call. The other 81 held. |
| `cddebcee` | The same again, alone on its cores | 4 | 36,548 | 20 | 7 | All 84 held, at a load average that fell from 130 to 31 |

The second to fifth had development builds. The checks without evidence depended on timing, and now have load of their own.
The first three runs with the seeds 5101 to 5203 shared their cores with a simulation, a long benchmark and compilers, at a load average of about 200, and the last two of them also with each other. That is the likely cause of their late answers.
The call that failed `outage_refusal` took 10 s, and got its receipt after the outage.

The first two runs on the final code had 35,763 claims, 1,754 returns, 235 exits to the retired chain, 6,652 final errors, 11,895 reads of a known credit, 481 signed answers and four large epochs.

| False alarm | Cause |
|---|---|
| A search with a chain's key named a closed chain | The check's list of expected codes |
| Payments were booked up to 16 s before they were sent | One aggregator replica was down, and another had a wrong clock, so checkpoint time did not step, [as documented](../../docs/operations.md#time). The check now accepts a lag during both faults. No second tester has reviewed that. `docs/statements.md` had bounded the lag by the clock's error, and is corrected. |
| Every signed refusal was invalid, in two short runs on `a652addf` | That commit signs `refuse_until_ms` too |

## Findings

| Finding | Evidence | State |
|---|---|---|
| **The fix of [H133](../bugs/H133-surviving-disk-lacks-cut.md) failed if the survivor ran on.** Its aggregator wrote the delayed flush 2 s after the other hosts had died, and the disk then had no complete cut. | 3 of 24 rounds of `recovery/surviving_disk_lacks_cut.py`, after 9 rounds without a failure | Fixed in `82dca19d`. The case then passed its 24 rounds. |
| **[H5](../bugs/H5-spam-stops-destination.md) had recurred.** Each restart of a replica on a low disk resumed its chain for a second. | 2 of 3 runs of `storage/restart_renews_disk_allowance.py` | Fixed in `f4660970`, and the case passed |
| `delivery/silent_checker_external_chain.py` fails now and then | 1 of 2 runs, with two epochs of over 1.5 s | The open issue H18. The case is unchanged. |
| `upgrades/two_discarded_disks_at_upgrade.py` can stop its hosts while the third replica lacks an idle epoch | Once, in a variant | A race in the case's set-up, which is unchanged |

## Other checks

| Subject | What ran | Result |
|---|---|---|
| H119 | 13 cases of discarded histories, each after a further rotation by 0.2.0, on `7a504e16` | No sound replica was overwritten. One case had the race above. |
| The parallel apply, and restarts after a power loss | `process-failures` with 6 chains and 4,000 transfers/s at the fixed cadence, on `a652addf`: 36 epochs of over 4,096 items | Passed. With the same seed beside seven system tests and a model check, 96% of the rows stayed unfinished, chain 0 had no usable final read, and so `balances` and `conservation` failed. |
| Reads on other threads | `sequencer-failover` with 9 chains, 1,500 transfers/s and three reads for each, on `0d58f4ab` | No violation, but the load generator fell behind, and 81% of the reads failed |
| The same under random faults | `random-faults` with 6 chains and 5,000 transfers/s, on `7a504e16` | Inconclusive: no violation, but the generator fell behind by 114 s, two faults were skipped, and one chain had no certificate for 78 s |
| The busiest chains' placement | 60 random topologies of 12 to 40 hosts. `deploy apply` of two weights and back, on 24 hosts under load, killed once each way. | Each group kept three zones, a second plan was empty, and the balances were exact |
| The five ignored model checks | `larger_bounds_are_safe` on `02de845e`, and the other four on `0d58f4ab` | All passed |

## System tests that CI omits

| Commit | Cases | As expected | The others |
|---|---|---|---|
| `a53b9efc`, and `7a504e16` for most of `storage` | 324 | 320 | H5 above. The cases of L8, H66 and H91 failed on a saturated disk or busy cores, and passed on `7a504e16` with less load. |
| `a652addf` | 291 | 282 | H18 above. Eight missed a deadline or timed out while the tester ran a benchmark and a model check on their cores. With less load, five passed on that commit, and three were as expected on `0d58f4ab`. |
| `cddebcee` | 34, in random order, until the time ran out | 34 | |

A second run of a case tells a starved machine from a defect only as far as one run can. No case's limits were changed.

## Not checked

- Separate machines, a real loss of power, and more than 9 chains under faults. A kill keeps a process's unsynced writes.
- Lying chains, sweeps, draining, `RequireOpenWallets` as a lasting rule, replaced token authorities, TLS, an object store and a recovery within a recorded run.
- That a read ran on another thread, or that a restart skipped a segment. The load meets their conditions, but no metric shows either.
- The benchmark's fault scenarios at 300 chains, and the simulation, which this tester did not run.
- The cases that need released executables, which the [upgrade check](upgrade-check.md) covers.
