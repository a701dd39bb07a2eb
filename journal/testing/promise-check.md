# Independent promise check

Commit checked: `0a8e2d7d90038af7869a11331e2f2c63f54d8f31`, both the nodes and `buttonwood-bench`. The
check's author wrote none of that code. **No promise was broken.**

## Method

`buttonwood-bench run` drove the load and performed the faults, at 300 chains and 15,000 transfers/s. A
Python recorder was a further client of the same cluster, over the JSON API, and kept every request and
reply with its times. It followed the exit and credit streams of 24 chains: up to 16 honest fault targets,
the busiest destination (from the second run on) and random others. Right after an acknowledgement, and
again later, it asked a gateway and all three replicas directly.

A Python checker read that record, the trace, and the run's CSV files. It decodes and verifies certificates,
receipts and streams from [the protocol](../../docs/protocol.md), and uses neither `check-history` nor
`history.bin`. Both scripts were written for this check and are not in the repository.

## Promises and checks

| Promise | Source | Check |
|---|---|---|
| A saved claim survives any crash | P1 | Every receipt, and every settled row of a followed chain, is in that epoch of the credit stream. Every final balance of every honest chain equals the one recomputed from the trace. |
| A position is credited at most once | P1 | No position repeats in the credit streams or in `transfers.csv`. An unclaimed row has no credit. |
| Every epoch passes an external check | P2 | `python-checker` verifies exports of 4 chains, fault targets first, taken halfway and at the end of the load. Each must hold every header that the recorder saw up to its height. |
| No balance is negative | P2 | Each followed chain's sum of each token, after every epoch; every recomputed final balance |
| Credits never exceed certified exits | P2 | A credit equals its trace row, and byte for byte the exit in its source's stream if that is followed |
| Claims need certified roots | P3 | The exit's checkpoint precedes the credit's. A proof with one altered field (11 kinds, from the amount to the checkpoint's signature) never gets a receipt. |
| Refusals during faults are retriable | P3 | No valid request gets a final error |
| An acknowledged claim stays claimed | P4 | No `IsClaimed` that was sent after any acknowledgement answers false |
| Epochs advance in order | P4 | One header for each height and one checkpoint for each sequence, each linked to the previous. Streams have no gap or repeat across reconnections. |
| A stalled or lying chain delays only itself | P5 | Every row between honest chains completes. An untargeted chain has a certificate every 10 s, except while a fault acts on the aggregator or on all chains. |
| Its losses stay within its balances | P5 | Honest balances are exact. For each token, they add up to the genesis supply with the unclaimed exits and the dishonest chains' share. |
| A proof follows the epoch's work | P6 | Every witness is at most 2 kB plus 3 kB for each claim and exit |
| A repeated claim gets the first receipt | API | All receipts of a position are the same bytes, from any server and call |
| Reads are linearizable | API | No certificate, balance or network status is below a height that was seen before the read was sent. A balance equals the genesis plus the streams up to its height. |
| A status only moves forward | API | No stage is below one that was seen before the read was sent |

The checker failed on each of 14 doctored copies of a 9-chain record: a lost claim, a double credit, a
missing epoch, an altered credit, a forked header, a stale certificate, a status that regresses, an accepted
forgery, a final error, a wrong balance read, a wrong final balance, an unfinished row, a stalled chain and
an oversized witness.

## Runs

Each ran once. `buttonwood-bench` also exited 0 each time, with no skipped fault.

| | `random-faults` | `process-failures` | `sequencer-failover` | `disk-loss` | `partitions` |
|---|---|---|---|---|---|
| Seed | 914207 | 914208 | 914209 | 914210 | 914211 |
| Faults | 123 | 111 | 8 | 40 | 13 |
| Rows, none unfinished | 1,798,001 | 901,022 | 900,391 | 1,618,860 | 2,697,678 |
| Recorder's requests | 77,139 | 64,711 | 75,307 | 113,237 | 186,511 |
| Credits in its streams | 108,708 | 170,313 | 142,753 | 438,781 | 516,007 |
| `IsClaimed` answers after an acknowledgement | 12,361 | 12,116 | 15,199 | 22,729 | 36,574 |
| Repeated claims answered | 3,549 | 3,647 | 4,561 | 6,617 | 10,839 |
| Altered proofs refused | 2,614 | 2,745 | 3,433 | 4,874 | 7,804 |
| Statuses compared | 6,604 | 6,670 | 7,430 | 11,677 | 18,906 |
| Heights compared | 15,843 | 14,684 | 18,753 | 28,481 | 50,165 |
| Final balances recomputed | 3,806,078 | 3,018,105 | 3,019,274 | 3,680,774 | 4,527,467 |
| Exports verified | 8 | 8 | 8 | 8 | 5 |
| Untargeted chains: longest time without a certificate | 22.7 s | 12.0 s | 3.2 s | 9.0 s | 3.3 s |
| Untargeted chains: p99 | 42.3 s | 11.0 s | 0.37 s | 8.4 s | 1.6 s |
| Violations | 0 | 0 | 0 | 0 | 0 |

The machine had other load, so these times are no benchmark. The two gaps above 10 s overlap power losses
or aggregator faults: `random-faults` had six power losses, each lasting 8 to 13 s. In `partitions`, three
halfway exports failed with `UNAVAILABLE`, because those chains were down.

## Findings

- **`CHAIN_STOPPED` does not match its description.** [The API](../../docs/api.md#errors) said at that commit
  that the chain "is paused or halted, and needs an operator". In `disk-loss`, honest chains returned it
  about 5 s into each of two 7 s periods in which the aggregator had no quorum, and then recovered by
  themselves: `chain 13 has 16 uncertified epochs: the aggregator answered: this aggregator replica is not
  the leader`. The load generator counted 659,882 of them. The code is retriable, so P3 holds.
- **A mistake in the checker.** On `disk-loss` it first flagged chain 3's two exports, whose last header
  was not in the record. `python-checker` had accepted them; the recorder had not followed that chain. The
  check now needs every recorded header of the chain, including those from the network status, and still the
  last one for a followed chain. All records were checked again with it. No run was repeated.

## Not checked

- The fixed 10 s cadence, an attestation threshold above 1, registry changes, local transfers, token
  issuance, gRPC, and clusters on several hosts.
- Streams and direct reads of the other 276 chains. Their outcomes and final balances are as
  `buttonwood-bench` reported them, and so are certification times, witness sizes and the faults themselves.
- The recorder made no withdrawal and no first claim, and did not follow a replaced replica to a new address.
- Lies other than `overdraw`. The filler token's supply has only an upper bound, and its balances were
  recomputed only on followed chains.
- P6 beyond witness sizes: CPU under spam, long claim histories, and that no process holds a global table.
  The spam in `random-faults` is only 1,000 exits, and a planned `spam` run never started: the machine was busy.
- Later commits. `e9207ec` makes several fault scenarios stricter, and these runs used the earlier ones.

## Second check

Commit checked: `1b74ca9bf3316c2485321bc5374db9567adae9d3`, both the nodes and `buttonwood-bench`. The check's
author wrote none of that code. **No promise was broken, but one chain was slow to serve clients after a pause.**

### Method

Five unchanged scenarios ran once each, at 300 chains and 15,000 transfers/s. Besides the check of
`buttonwood-bench`, which passed with no skipped fault, three checks ran. The two scripts are not in the repository.

- A Python script decoded `history.bin` itself, for all 300 chains, and compared it with the trace and the CSV
  outputs. It applied [the checks above](#promises-and-checks), except for the altered proofs, the order and links of
  checkpoints, and the supply of each token. It also required that every epoch's exit count equals its receipts, and
  that no manual exit is credited before its claim was sent. It failed on each of 15 doctored copies of a 6-chain record.
- A Python client used the JSON API during each run. It found credited exits of random chains, asked `IsClaimed` again
  and repeated their claims later, and required the first receipt's bytes each time.
- `python-checker` verified exports of chains 2 and 5, taken during the load.

### Runs

| | `spam-and-random-faults` | `sequencer-failover` | `disk-loss` | `process-failures` | `partitions` |
|---|---|---|---|---|---|
| Seed | 731101 | 731102 | 731103 | 731104 | 731105 |
| Faults | 118 | 8 | 40 | 111 | 13 |
| Rows, none unfinished or rejected | 1,800,414 | 899,629 | 1,738,470 | 899,940 | 2,700,424 |
| Epochs | 217,832 | 177,832 | 300,126 | 140,021 | 525,872 |
| Credits | 2,327,301 | 930,728 | 1,730,872 | 890,829 | 2,673,273 |
| Claim receipts found in their epochs | 137,633 | 77,583 | 84,871 | 82,441 | 112,928 |
| `IsClaimed` after an acknowledgement: history | 1,134 | 884 | 1,419 | 805 | 2,634 |
| The same: JSON client | 3,471 | 3,922 | 5,314 | 2,810 | 8,254 |
| Final balances recomputed | 2,894,292 | 2,507,688 | 2,871,331 | 2,511,007 | 3,248,294 |
| Exports verified | 2 | 2 | 2 | 2 | 1 |
| Untargeted chains: longest time without a certificate | 9.2 s | 3.0 s | 9.0 s | 7.4 s | 3.1 s |
| Untargeted chains: p99 | 10.8 s | 0.25 s | 8.1 s | 5.6 s | 1.7 s |
| Violations | 0 | 0 | 0 | 0 | 0 |

Outside faults on the aggregator or on all chains, that longest time was 3.1 s. The first run certified 104 million
spam exits and had an equivocating chain. All seven power losses dropped unsynced writes. In `partitions`, chain 2 was
cut off, so its export failed with `UNAVAILABLE`. The machine had other load, so these times are no benchmark.

### Findings

- **After a pause of 150 s, clients had no service from the chain for 29 s more.** In `partitions`, chain 1's replicas
  resumed at 162 s. Its credit stream, and the first withdrawal receipt, arrived only after 190 s, with 250 epochs that
  held about 3,200 of its 160,000 waiting withdrawals. Until then, calls through the gateways got `UNAVAILABLE` or
  `OVERLOADED`. The killed chain and the cut-off chain each had a certificate within 1 s. Only chain 1's rows were
  delayed, so P5 holds, but the last one settled at 199 s, about 6 s before the run's timeout.
  A 6-chain run (seed 731106, 1,000 transfers/s) had 4.5 s of such delay after the same pause.

  The likely cause, not confirmed by a fix, is in `GroupClient`. Its `probe_lock` is first in, first out. After an outage
  longer than the 16 s call timeout, with a new call every 10 ms, the call that probes is always about to time out. It
  sends its request and is cancelled before the reply or `PROBE_WAIT`, so the leader is never recorded. That fits the
  few withdrawals that executed without a receipt. Any long outage could cause it, and nothing bounds its duration.
- **Two mistakes in the script.** In `process-failures` it flagged a credit before its claim, because it took the first
  recorded claim, a duplicate sent at 66.737 s, and not the first sent, at 66.097 s. The credit was seen at 66.720 s.
  The corrected script passes the same record. On the 6-chain record, before the runs, it flagged `NOT_FOUND` from a
  dishonest chain, which may answer anything. No run was repeated.

### Not checked

- The fixed cadence, an attestation threshold above 1, registry changes, key rotation, claim policies, backups, local
  transfers, token issuance, history listings, and clusters on several hosts.
- Lies other than `equivocate`, lying relayers, and forged proofs other than those of `flood_claims`.
- The history has no signatures or proofs. Apart from the nine exports, only the Rust SDK and audit verified them.
- P6 beyond witness sizes, and later commits.

### After the check

A cancelled probe now leaves its replica as the leader hint. With that fix, `partitions` with the same seed passed, and
the paused chain's p99 was 151.7 s for a pause of 150 s. That run was not independent, and the other four scenarios
were not repeated.

## Third check

Commit checked: `70583012c371913b1ea6f927b6457e924ca1d46f`, both the nodes and `buttonwood-bench`. The check's
author wrote none of that code. **No client saw a broken promise. Four runs passed, and `spam-and-random-faults`
failed `node_exit` and `recovery`**, most likely through a race in the fault harness.

### Method

Five unchanged scenarios ran once each, on one machine, at 300 chains and 15,000 transfers/s. The changes to
`buttonwood-bench` since `164881a` weaken no check and no fault scenario. Besides its check, two others ran:

- A Python script, not in the repository, compared the CSV outputs with the trace. It failed on each of 7 altered
  records: a missing epoch, an oversized witness, a repeated position, an uncertified exit, a lost credit, a credit
  outside its epoch and an overdraft. The first attempt at a repeated position passed, because it used a position that
  no row has. It was corrected to use a row's.
- `python-checker` verified the exports of chains 3 and 20, taken after each load. It accepted all 10.

### Runs

| | `spam-and-random-faults` | `sequencer-failover` | `disk-loss` | `process-failures` | `partitions` |
|---|---|---|---|---|---|
| Seed | 552801 | 552802 | 552803 | 552804 | 552805 |
| Faults, none skipped | 118 | 8 | 40 | 111 | 13 |
| Rows, none unfinished or rejected | 1,800,618 | 900,133 | 1,741,008 | 899,096 | 2,702,124 |
| Epochs | 214,911 | 177,421 | 299,510 | 130,203 | 506,599 |
| Credits | 2,262,005 | 931,079 | 1,733,609 | 890,118 | 2,675,135 |
| Final balances recomputed | 2,887,480 | 2,505,607 | 2,877,820 | 2,504,410 | 3,259,718 |
| Untargeted chains: longest time without a certificate | 20.0 s | 3.0 s | 8.6 s | 8.7 s | 3.0 s |
| Untargeted chains: p99 | 18.2 s | 0.25 s | 7.9 s | 7.4 s | 1.4 s |
| Violations: `buttonwood-bench` | **2** | 0 | 0 | 0 | 0 |
| Violations: the script | 0 | 0 | 0 | 0 | 0 |

The 20.0 s span two consecutive power losses and several faults on the aggregator. All eight power losses dropped
unsynced writes. The first run certified 104 million spam exits and had an equivocating chain. The machine had other
load, so these times are no benchmark.

### Evidence for each promise

| Promise | Checks, which passed in all five runs | Can they fail? |
|---|---|---|
| P1 | `single_credit`, `durable_claim`, `balances`; the script's unique positions and final balances. Each of 8 failovers had at least 4,845 unanswered claims. | Yes: unit tests with altered histories, and the altered records |
| P2 | `audit` of every honest chain, `conservation`, `python-checker`; the script's sum of each token on each chain after every epoch | Yes. `audit` shares `verify_witness` with the nodes, so only the 10 exports had a second implementation. |
| P3 | `certified_exit`, `retriable_errors`, `isolation`. None of 1,000 forged claims was credited. | Yes, but they do not compare an exit's checkpoint with its credit's. That order rests on the audit. |
| P4 | `durable_claim`, `status_order`, `height_order` | Yes. The reads are a sample of about 130 a second. |
| P5 | `deadline`, `completion`, `conservation`, `isolation`. Three chains stalled for 150 s in `partitions`. | Yes, but a fault on the aggregator or on all chains suspends `deadline`, and a fault's target is exempt for the whole run. |
| P6 | The script's bound on each honest witness: 2 kB, plus 3 kB for each claim and exit | Yes. `buttonwood-bench` has no check for it. |

### Findings

- **`replace_replica` races with the restart after a power loss.** The replacement of `chain-7-replica-0` exited with
  `Address already in use`, so `node_exit` failed, and `recovery` found only two replicas of chain 7. The cause follows
  from the code and from file times, and was not reproduced. `issue_replacement` writes the new `node.toml` and later
  detaches the node's process, without the lock of `NodeControl`. A power loss ended in between, and started the
  replacement: its data directory appeared 12 ms after `node.toml`. The harness detached that process as the old one,
  and started a second on the same ports, which exited. The first still wrote `learned.bin` 1.7 s later, and was then
  killed as the old one. The run was not repeated, so that replica's recovery is unchecked.
  Later, `a_replacement_starts_once_when_another_fault_restarts_its_replica` reproduced it in 2 of 3 runs. Taking the
  lock would not have sufficed, because a process that starts just before the edit also reads the new files. The
  harness now waits until the old process listens, detaches it, and keeps the node down during the edit.
- **`isolation` had no unit test with an altered history.** `390de8c` adds one.
- In `disk-loss`, the four replicas under `fill_disk` stopped with a panic in their log or store writes, as designed.
- The second check's slow return after a pause did not recur: the paused chain's p99 was 152.2 s for a pause of 150 s.

### Not checked

- Clusters on several hosts. The power losses were those of a loop device.
- The fixed cadence, an attestation threshold above 1, registry changes, key rotation, claim policies, backups, local
  transfers, token issuance, lies other than `equivocate`, and lying relayers.
- Only `buttonwood-bench` read `history.bin`, and there was no second client. The script trusts the CSV outputs, and
  leaves out the filler token.
- P6 beyond witness sizes, and later commits.

## Fourth check

Commit checked: `4f8e36d`, both the nodes and `buttonwood-bench`. The check's author wrote none of that code.
**All six runs passed, and no client saw a broken promise.** One of them is the trace that failed in the third check.

### Review of the changes since `c78529f`

These verdicts come from reading the changes and openraft 0.10.2.

| Change | Verdict |
|---|---|
| A committed vote of the current term does not wait for its sync (`6b4c223`) | Safe. The term is durable since the previous `save_vote` or the start, and openraft appends no entry between that sync and the committed vote. An acknowledgement of entries still waits for their sync. A restarted winner campaigns only in a new term, and reads use no lease. |
| Pre-votes are refused while a vote is synced (`6b4c223`) | Safe. A refusal grants nothing, and openraft adopts its vote only as uncommitted. |
| A second checker is asked (`6b4c223`) | Safe. Each checker counts once towards the threshold. |
| Compressed log entries (`86498b9`) | No sync or acknowledgement changes its order. `flush_interval_bytes` now counts compressed log bytes, so a restart can replay more. |
| Chained payout guards (`700bc17`) | No interleaving or interruption pays a row twice, barring equal guards, with a probability of about 2^-64. Two runs submit the same id with different actions at their first differing guard, and a row is sent only after all guards have receipts. `--repeat-of` also accepts a name that lost that race and paid nothing. |
| Replacement and takeover in the fault harness (`403fb5f`) | As strict, with one more test |
| The listing, key rotation, payout and devnet tests | Stricter. The slow upload has a new test, and the port test now reads the machine's ephemeral range. |
| The pipeline fault waits for the sequencer's first answer, and continues after an unanswered poll (`f0b2996`) | As strict: both are within the same 45 s, and a stall under one leader still fails. |
| `before_commit` assumes 8 bytes for each claim instead of 128 | As strict from 1,024 claims on, where the threshold is still 8 KiB. `sequencer-failover` uses 5,000. A trace with fewer claims has a lower threshold than before. |
| The policy test waits until all three replicas vote, and its payments skip the SDK's policy check | The old test was wrong: it could kill a replica while another was behind the [restart gate](../../docs/architecture.md#restart-gate), and it relied on a stale cached policy. Its assertions are unchanged. |

### Method

Six unchanged scenarios ran once each, on one 32-core machine, at 300 chains and 15,000 transfers/s. The trace of seed
552801 was byte for byte that of the third check. Besides the check of `buttonwood-bench`, four others ran. The three
scripts are not in the repository.

- The second check's script decoded `history.bin` for all 300 chains. It failed on each of 15 altered copies of this
  check's `process-failures` record.
- The third check's script compared the CSV outputs with the trace.
- The second check's JSON client repeated `IsClaimed` and the claims of credited exits during each run, and required the
  first receipt's bytes.
- `python-checker` accepted all 23 exports, with 12,091 epochs: chains 2 and 5 during each load, and 3 and 20 after it.
  In `partitions`, chain 2 was cut off, so its export failed with `UNAVAILABLE`.

### Runs

| | `spam-and-random-faults` | `spam-and-random-faults` | `process-failures` | `partitions` | `disk-loss` | `sequencer-failover` |
|---|---|---|---|---|---|---|
| Seed | 552801 | 664901 | 664902 | 664903 | 664904 | 664905 |
| Faults, none skipped | 118 | 123 | 111 | 13 | 40 | 8 |
| Rows, none unfinished or rejected | 1,800,618 | 1,800,458 | 900,282 | 2,701,229 | 1,738,407 | 900,641 |
| Epochs | 180,925 | 157,239 | 127,484 | 504,217 | 298,093 | 179,103 |
| Credits | 2,380,337 | 2,371,359 | 891,354 | 2,674,294 | 1,731,032 | 931,517 |
| Claim receipts found in their epochs | 190,311 | 111,338 | 82,646 | 112,865 | 84,708 | 77,426 |
| `IsClaimed` after an acknowledgement: history | 1,097 | 1,129 | 767 | 2,468 | 1,404 | 870 |
| The same: JSON client | 3,093 | 2,636 | 2,809 | 7,644 | 5,537 | 4,273 |
| Final balances recomputed | 2,887,778 | 2,880,929 | 2,507,178 | 3,262,239 | 2,875,215 | 2,509,841 |
| Untargeted chains: longest time without a certificate | 21.2 s | 13.0 s | 8.7 s | 3.0 s | 9.0 s | 3.0 s |
| The same, outside faults on the aggregator or on all chains | 3.6 s | 5.5 s | 3.1 s | 3.0 s | 3.0 s | 3.0 s |
| Untargeted chains: p99 | 19.4 s | 11.6 s | 7.3 s | 1.7 s | 8.3 s | 0.26 s |
| Violations, in all five checks | 0 | 0 | 0 | 0 | 0 | 0 |

Each of the first two runs certified 104 million spam exits and had six power losses. One had an equivocating chain, and
the other a chain that withheld its exits' data. All 14 power losses dropped unsynced writes. The scripts ran beside the
loads, so these times are no benchmark.

### Evidence for each promise

P1 to P5 are the original promises, and P6 is the requirement on cost; see [Promises](../../docs/promises.md).

| Promise | Evidence, from all six runs |
|---|---|
| P1: a saved claim survives, and is credited once | Every claim receipt is in its epoch, no position repeats among 11 million credits, and every honest final balance is exact. Each of 8 failovers had 5,000 unanswered claims. |
| P2: every epoch passes an external check | The audit of every honest chain, and `python-checker`. No honest chain's sum of a token is negative after any epoch, and every credit of an honest source equals its exit. |
| P3: certified roots, and retriable refusals | No valid request to an honest chain got a final error, among 13.8 million errors. None of 2,015 forged claims was credited. That an exit's checkpoint precedes its credit rests on the audit. |
| P4: a claim stays claimed, and epochs advance in order | All 33,727 `IsClaimed` answers after an acknowledgement were true, 1,973 of them directly from a replica. All 25,919 repeated claims that were answered got the first receipt. No header forked, and no height or status regressed. |
| P5: a stalled or lying chain delays only itself | Every row between honest chains completed. While three chains stalled for 150 s, every untargeted chain had a certificate within 3.1 s. |
| P6: cost follows a chain's own work | Every honest witness is at most 2 kB, plus 3 kB for each claim and exit, also under spam. |
| README: a rogue chain can slow or drain no one else | The balances above are exact beside the spamming and lying chains. These runs cannot separate the spam's delay from that of the other faults. |

### Findings

- **The 10 s epoch is missed when all machines lose power or the aggregator fails repeatedly.** The 21.2 s and 13.0 s overlap
  such faults, which suspend `deadline`. The third check had 20.0 s on the same trace.
- In seed 552801, the replacement of chain 7's replica again overlapped a power loss, and this time it recovered. The race
  depends on timing, so one pass is weaker evidence than its regression test.
- `percent_at_step` was 28 and 53 at `after_certification`, and 100 at `after_commit` and `after_attestation`.
- The replicas under `fill_disk` stopped with a panic in their log or store writes, as designed.

### Not checked

- Slow syncs and slow checkers, which `6b4c223` is for. No scenario injects them, so only the review and the simulation cover them.
- Payouts, which were only read. The README's figures, rates above 15,000 transfers/s, and
  [the run at 200,000/s that failed its checks](../chain/disk-writes.md#a-run-that-failed-its-checks), whose history was not kept.
- Clusters on several hosts. The power losses were those of a loop device.
- The fixed cadence, an attestation threshold above 1, registry changes, key rotation, claim policies, backups, local
  transfers, token issuance, other lies, and lying relayers.
- The history has no signatures or proofs. Apart from the exports, only the Rust SDK and the audit verified them.
- P6 beyond witness sizes, and later commits.

## Fifth check

Commit checked: `eb6b376`, both the nodes and `buttonwood-bench`. The check's author wrote none of that code.
**All four runs passed, and no client saw a broken promise.** Chains went over 10 s without a certificate only when the
aggregator or all nodes were down.

### Method

Four traces ran once each, on one 32-core machine, at 300 chains and 15,000 transfers/s. Each is a scenario with additions:

- 900 payments from empty wallets of chains 0 to 7 (800 in `final-errors`). Another row funds each wallet 1 s later. During
  a fault the funding can arrive first, so not all were refused.
- `final-errors` has nine more faults on those chains and the hub: killed sequencers, a killed chain, partitions, an empty
  and an old disk, a killed gateway, and a power loss before the last resends.
- `partitions` lasts 120 s, so its three chains stall for 100 s.

Besides the check of `buttonwood-bench`, two new scripts ran, which are not in the repository. One recomputes balances,
positions and heights from the trace and the CSV outputs. The other decodes `history.bin`, and checks credits, receipts,
reads and refusals. In a small rehearsal, they reported each of seven alterations of the record.

### Runs

| | `spam-and-random-faults` | `sequencer-failover` | `final-errors` | `partitions` |
|---|---|---|---|---|
| Seed | 781301 | 781302 | 781303 | 781305 |
| Faults, none skipped | 119 | 8 | 14 | 13 |
| Rows, none unfinished | 1,802,736 | 899,343 | 602,291 | 1,801,896 |
| Epochs | 206,378 | 195,771 | 66,542 | 416,557 |
| Credits | 2,260,843 | 929,541 | 595,514 | 1,783,572 |
| Claim receipts found in their epochs | 176,976 | 77,549 | 24,861 | 75,508 |
| Reads of a claim after its epoch was seen certified | 1,080 | 876 | 299 | 1,653 |
| Final balances recomputed | 2,880,786 | 2,503,239 | 2,360,257 | 2,898,211 |
| Refused payments | 839 | 899 | 881 | 592 |
| Their resends after the funding was seen | 1,513 | 1,289 | 1,101 | 1,341 |
| Untargeted chains: longest time without a certificate | 23.8 s | 3.0 s | 23.8 s | 3.0 s |
| The same, outside faults on the aggregator and power losses | 2.1 s | 3.0 s | 1.6 s | 3.0 s |
| Violations, in all three checks | 0 | 0 | 0 | 0 |

The first run certified 104 million spam exits. All six power losses dropped unsynced writes. The scripts ran beside the
loads, so these times are no benchmark.

### Evidence for each promise

| Promise | Evidence, from all four runs |
|---|---|
| P1 | No position repeats among 5.6 million credits, and every claim receipt is in its epoch. Each of 8 failovers had 5,000 unanswered claims. |
| P2 | All 1,198 audits passed, and all 10.6 million recomputed balances are exact. |
| P3 | No valid request to an honest chain got a final error, among 8.3 million errors. None of 1,001 forged claims was credited. |
| P4, linearizable reads | All 3,908 reads of a certified claim found it, 980 of them directly from a replica. None of 11,570 heights and 11,809 statuses was stale, and no header forked. |
| P5, the 10 s deadline | While three chains stalled for 100 s, every untargeted chain had a certificate within 3.1 s. An overdrawing chain's lie was not certified. |
| P6 | Every honest witness is at most 2 kB, plus 3 kB for each claim and exit, also under spam. |
| P7 | Each of 3,211 refused payments was resent after its funding, and refused again. None executed. |
| Expiry | Around a 22 s outage of the aggregator, 46 of 50 transfers got `EXPIRED`, twice each. All 46 had that status, and none executed. |

### Findings

- **The 10 s epoch is missed when all nodes lose power.** In the first run, 86 of 290 untargeted chains had a longer gap,
  each across a power loss. Restarting all 912 processes on one machine took another 4 to 6 s after each. The gap in
  `final-errors` is its 22 s outage. Such faults suspend `deadline`.
- `percent_at_step` was 37 and 34 at `after_certification`, and 100 at `after_commit` and `after_attestation`.

Reading `crates/bench/src/check` showed these limits:

| Promise | Limit of the check |
|---|---|
| P2, P3 | Only the audit shows that an exit's checkpoint precedes its credit. The history holds its verdict, and no proofs. |
| P5 | A fault's target is exempt from `deadline` for the whole run. A fault on one aggregator replica suspends it for all chains. |
| P6 | There is no check. The bound above is the script's. |
| P7 | The history holds only withdrawals, and a resend repeats the same signing. |
| Linearizable reads | Reads are a sample. Listings are not read. |
| Expiry | No epoch's timestamp is compared with `valid_until_ms`, apart from the audit. A late first attempt has a tolerance of 5 s. |

### Not checked

- Later commits. Of those, `a5a1af9` changes subscriptions, and `a8ae98a` the log during a rebuild.
- Final errors other than `INSUFFICIENT_BALANCE` and `EXPIRED`, re-signed transfer ids, and the limits and expiry of refusal records.
- Clusters on several hosts, and rates above 15,000 transfers/s. The power losses were those of a loop device.
- The fixed cadence, an attestation threshold above 1, registry changes, key rotation, claim policies, backups, upgrades,
  payouts, local transfers, token issuance, other lies, lying relayers, abusive clients, stalled disks, and clocks wrong by over 5 s.
- There was no second client, and `python-checker` did not run. The CSV script leaves out the reserved wallets.
- P6 beyond witness sizes.

## Sixth check

Commit checked: `cd534d4`, before a rebase that changed no code. The check's author wrote none of that code.
**No checked record shows a wrong answer or lost data. But only five of nine runs passed, and neither
`spam-and-random-faults` nor the deployment has a passing run.**

### Method

All runs had 300 chains on one 32-core machine, and 15,000 transfers/s unless stated. Other work saturated the machine during
runs 2 to 6, so no time here is a benchmark. Besides the check of `buttonwood-bench`, three others ran:

- A script, not in the repository, decoded `history.bin` of every run but run 2. It reported each of eight alterations of a record.
  Its first version mapped token ids wrongly and flagged most balances. The corrected one passes the same records.
- A JSON client repeated reads of early epochs in runs 3 to 6, 8 and 9. All 11,260 answers to `IsClaimed` and 19,655 witnesses equalled the first.
- `python-checker` accepted the export of chain 20 from runs 3 to 6 and 8, with 1,867 epochs.

### Runs

| Run | Scenario | Seed | Faults | Credits | Claim receipts | Reads of a certified claim | Direct replies | Result |
|---|---|---|---|---|---|---|---|---|
| 1 | `process-failures` | 893402 | 111 | 890,799 | 83,835 | 803 | 26,580 | Passed |
| 2 | `spam-and-random-faults` | 893401 | | | | | | **No verdict** |
| 3 | `final-errors` | 893403 | 5 | 592,374 | 24,816 | 380 | 3,001 | Passed |
| 4 | `sequencer-failover` | 893404 | 8 | 932,866 | 78,872 | 990 | 871 | Passed |
| 5 | `disk-loss` | 893405 | 40 | 1,699,503 | 121,491 | 1,448 | 1,360 | **Inconclusive** |
| 6 | Run 2's trace again | 893401 | 120 of 121 | 2,691,129 | 115,787 | 1,040 | 9,753 | **Failed** |
| 7 | `highest-rate`, 150,000/s for 20 s | 893407 | 8 | 2,969,223 | 122,773 | 647 | 10,260 | Passed |
| 8 | Run 5's trace again | 893405 | 40 | 1,731,267 | 85,329 | 1,259 | 1,300 | Passed |
| 9 | `peak` for 200 s, on a deployment | 893406 | See below | 2,966,595 | 125,082 | 2,590 | 2,387 | **Failed `recovery`** |

- Runs 2 and 6 had an object store with an offload delay of 3 s. It was paused for 15 s, and later killed and restarted.
- Run 7 had duplicates, replayed claims, a paused sequencer, and kills of a sequencer, the aggregator's leader, a relayer and a gateway.
  Its p99 was 13.2 s, and its load generator fell behind.
- Run 9 had six hosts on loopback addresses, and a store that received 3,701 objects, each with the hash in its name. Under load, the
  operator set a quota, listed a token, paused and resumed a chain, and drained a host. That moved 217 nodes in 188 s, during which a host
  of 195 nodes was killed for 10 s. No row was unfinished, and the p99 was 1.2 s.

### Evidence for each promise

| Promise | Evidence, from all runs but run 2 |
|---|---|
| P1 | No position repeats among 14.5 million credits, and all 757,985 claim receipts are in their epochs. Each of 8 failovers had at least 4,996 unanswered claims. All seven power losses dropped unsynced writes. |
| P2 | All 2,398 audits passed, and the final balances of 2 million wallets a run are exact. |
| P3 | No valid claim on an honest chain got a final error. Of 1,004 forged claims, 766 were refused, none was credited, and the rest have no recorded answer. |
| P4 | All 9,157 reads of a certified claim found it, 2,183 of them directly from a replica. No height or status was stale, and no header forked. |
| P5 | Losses: honest balances are exact beside 104 million spam exits. Delay: outside faults on the aggregator or all nodes, untargeted chains had a certificate within 3.8 s, except for 28.7 s in run 6. **Only that run had a rogue chain, so its delay of others is unchecked.** |
| P6 | Every honest witness is at most 2 kB, plus 3 kB for each claim and exit, also under spam. |
| P7 | In run 3, 100 payments got `INSUFFICIENT_BALANCE` 423 times, and 47 transfers got `EXPIRED` 94 times. None executed. |

### Findings

- **Run 2: `power_loss` did not unmount its image.** The kernel's log shows the second shutdown, and no unmount until the run was ended
  after 8 minutes. Restarts failed with `EIO`. The harness tries `umount` once, and `run_with_condition` replaces its error with the restart's.
  A file was probably still open, but its holder is unknown. The trace has a `replace_replica` 650 ms earlier.
- **Run 5 left 84,100 rows unfinished**, all from chain 0, at a load average of about 100. In the last 10 s before the timeout, that chain
  certified 133,464 exits, so its backlog was draining. The load generator had fallen behind by 7 s. Run 8 had less other load.
- **Run 6 skipped its `double_claim` lie and missed 251 deadlines.** The lie got no conclusive answer within 40 s. Every row finished, with a p99
  of 122 s. The load average reached 197, and the load generator fell behind by 36 s. Saturation is the likely cause, but no run on an idle machine confirms it.
- **The store's faults had almost no material.** In run 6, the store did not grow from the start of the load until after its restart.
- **Run 9 has 185 violations of `recovery`.** The drain outlasted the load, so the script killed a second host 5 s after the timed part.
  The controller rebuilt its 164 nodes, but `buttonwood-bench` reads the nodes' addresses only once after the load, so 163 groups had an
  unreachable replica. Waiting for the aggregator's used the whole timeout, so each chain was compared only once, and 22 more differed in height.
  The four that were read had a leader one epoch ahead. None was reported as diverged, but the equality of these 185 groups' replicas is unchecked.
- A rehearsal of run 9 with 9 chains also rotated the operator's key, and failed only `recovery`: `buttonwood-bench` keeps the retired
  credential, which nodes refuse. Run 9 left the rotation out. Its first start failed before any load, because its port range included a port in use.
- Runs 1 and 6 had a peak PSS of 38 and 63 GiB, against 6 to 13 GiB in the other local runs. Both have `skew_clocks`, which runs the nodes from
  `buttonwood-bench`. The cause was not investigated.

### Not checked

- Uploads and reads of offloaded history while the store fails. No count shows that any read used an object.
- Any lie, a rebuild under load at 300 chains, and separate machines.
- The fixed cadence, an attestation threshold above 1, other key rotations, claim policies, backups, upgrades, payouts, listings, long
  partitions, abusive clients, and P6 beyond witness sizes.
- Of the changes since `0dea60a`, only those to the sequencer's execution and pipeline, the ledger's writes, the overlay, the index of transfer ids,
  the gateway's claim limit and the failure detector were read. That found no defect. The block coding, placement and audit changes were not read.

## Seventh check

Commit checked: `692296d`, both the nodes and `buttonwood-bench`. The check's author wrote none of the product's code, but made the
harness changes below. **All 13 runs passed at their first attempt, and no client saw a broken promise.** All ran on one machine.

### Changes to the harness

| Defect of the sixth check | Cause | Commit |
|---|---|---|
| `power_loss` did not unmount its image | Two holders are possible: the sampler's walk of the data directories, and a paused rogue process that writes `learned.bin`. Which one it was is unknown. Both are handled, and the error now names the open files. | `a940a2e` |
| One group's wait used every group's timeout | The groups were compared in turn | `3275b37` |
| Moved replicas and a rotated operator key failed `recovery` | The deployment was read once after the load. It is now read every second. | `672e4ac`, `fe97095` |
| 38 to 63 GiB of PSS with `skew_clocks` | The harness: its mimalloc heap has huge pages. Without them, 54 nodes took 692 instead of 1,631 MiB. Runs 1 and 5 still take 24 and 18 GiB, against 6 to 12 GiB at this rate without `skew_clocks`. That remainder is not explained. | `7df1231` |
| A run passed although all direct reads failed | They lacked TLS until `6e5e325`, and the checks ignore a retriable error. The check `coverage` now fails such a run. | `f92fe56` |
| The store's faults had no material | Only recent transfers were read, and segments need 1 MiB. Runs now read old rows, take `--min-segment-bytes`, and count the reads of objects. | `2950084` |

### Rehearsals that failed

These used earlier commits, while other work raised the load average to between 80 and 490.

| Run | Failure | Cause |
|---|---|---|
| Deployment, 15 chains | `deploy wait` timed out 110 s after a rebuild had ended | **Product:** it read the records once. Fixed in `ee338ee`. |
| Deployment, 15 chains, twice | 3 and 5 valid calls got `INVALID_RESPONSE` during a rotation of the aggregator's key | **Product:** the SDK reported a response that the rotation had overtaken as invalid. Fixed in `9d84b5c`. |
| Deployment, 45 chains | `recovery`: the aggregator's followers stayed behind | **Product:** any key in `settings.aggregator.replication` reset two of its defaults from 0 to the chains' 500 ms. Fixed in `87bf5d8`. |
| Deployment, 15 chains, twice | The spamming process exited, so its fault was skipped | Harness: it exits at any refusal of a checker or the aggregator. Probably a checker's removal or rekeying; its log was lost. Not fixed: run 2 keeps those changes out of the spam. |
| Deployment, 15 chains | `buttonwood-bench` panicked before its check | Harness: a defect of `672e4ac`, fixed in `fe97095` |
| `spam-and-random-faults`, 300 chains, twice | The proxies ran out of 20,000 open files | Harness, probably its two starved threads. `81635f1` gives it eight; that change's own effect was not measured. |
| The same, seed 7008 | Inconclusive: 107 missed deadlines, and no other violation | The nodes got 11 cores, and the load generator fell behind by 40 s |

### Method

Every run had 300 chains and a new seed, and 15,000 transfers/s unless stated. They ran one at a time on 32 cores. The machine was not quiet: a simulation ran on
16 threads at idle priority, and compilations at low priority, at least during the first runs. So no time here is a benchmark.

A second program, not in the repository, checked each `history.bin` again, and shares only the decoder. It found nothing. On a rehearsal's record it reported each of five
alterations: a double credit, a lost credit, a forked header, a claim read as unclaimed and a stale certificate. `python-checker` accepted 3,629 epochs of chain 20 from run 2.

### Runs

| Run | Scenario | Seed | Faults | Credits | Claim receipts | Reads of a certified claim | Direct replies | p99 | Result |
|---|---|---|---|---|---|---|---|---|---|
| 1 | `spam-and-random-faults`, with a store | 947101 | 120 | 2,388,669 | 165,426 | 2,146 | 19,791 | 32 s | Passed |
| 2 | `spam` for 270 s on a deployment, with a store | 947102 | See below | 4,361,694 | 178,172 | 6,331 | 3,964 | 1.6 s | Passed |
| 3 | `highest-rate`, 150,000/s for 30 s | 947103 | 10 | 4,451,942 | 228,172 | 896 | 30,239 | 15 s | Passed |
| 4 | `final-errors` | 947104 | 5 | 594,065 | 24,564 | 316 | 3,177 | 23 s | Passed |
| 5 | `process-failures` | 947105 | 111 | 890,427 | 82,977 | 773 | 25,762 | 23 s | Passed |
| 6 | `sequencer-failover` | 947106 | 8 | 930,592 | 78,052 | 885 | 924 | 209 ms | Passed |
| 7 | `disk-loss` | 947107 | 40 | 1,732,302 | 85,564 | 1,426 | 1,569 | 8.6 s | Passed |
| 8 | `partitions` | 947108 | 13 | 2,673,120 | 113,425 | 2,466 | 2,631 | 142 s | Passed |
| 9 | `abuse` | 947109 | 15 | 1,598,294 | 37,580 | 886 | 950 | 268 ms | Passed |
| 10 | `sick-sequencers` | 947110 | 6 | 889,592 | 38,096 | 873 | 957 | 208 ms | Passed |
| 11 | `sick-aggregator` | 947111 | 3 | 2,006,176 | 85,075 | 1,875 | 2,077 | 2.4 s | Passed |
| 12 | `floods` | 947112 | 4 | 2,562,709 | 38,617 | 936 | 947 | 527 ms | Passed |
| 13 | `sequencer-failover`, fixed cadence, 2 attestations | 947113 | 8 | 930,629 | 77,464 | 1,053 | 1,088 | 18 s | Passed |

The p99 includes the rows of the faults' targets, and outages of the whole network.

- In runs 1 and 2, history moved to the store after 2 s, in segments from 64 KiB. The store was paused for 15 s, and later killed for 6 s. During the load the replicas
  made 32,186 and 140,443 reads of objects, and 2,383 and 24,703 reads or uploads failed.
- Run 2 had nine hosts on loopback addresses. All of this happened under load, in this order:
  1. The operator set a quota, listed a token, paused and resumed a chain, rotated the keys of chain 0, a checker and the aggregator, and raised and lowered the threshold.
  2. Spam began. A drain moved 161 nodes in 102 s.
  3. A host was killed. The controller rebuilt its 94 nodes, and the network had caught up after 62 s.
  4. A second host was killed for 6 s, while the first returned.
  5. After the spam, the operator rotated its own key.
- Run 3 had duplicates, replayed claims, a wiped disk, a paused sequencer, and kills of a sequencer, the aggregator's leader, a relayer, a gateway and a checker.

### Evidence for each promise

| Promise | Evidence |
|---|---|
| P1 | No position repeats among 26.0 million credits, and all 1,233,184 claim receipts are in their epochs. Each of the 16 failovers of runs 6 and 13 had at least 4,919 unanswered claims. All seven power losses dropped unsynced writes. |
| P2 | All 3,893 audits passed, and the final balances of 2 million wallets a run are exact. Run 1's overdrawing epoch was refused. |
| P3 | No valid claim on an honest chain got a final error, also in `partitions`. Of 380,686 forged claims, 375,150 were refused and none was credited; the rest got a retriable error or have no recorded answer. |
| P4 | All 20,862 reads of a certified claim found it: 4,319 directly from a replica, and 2,292 over 30 s after the credit. No height or status was stale, and no header forked. |
| P5 | Honest balances are exact beside 287 million spam exits. Outside faults on the aggregator or all nodes, untargeted chains had a certificate within 5.5 s, and in every slot at the fixed cadence. Every row between honest chains finished. |
| P6 | Every honest witness among 3.9 million epochs is at most 2 kB, plus 3 kB for each claim and exit, also under spam. |
| P7 | In run 4, 100 payments got `INSUFFICIENT_BALANCE` 450 times, and 46 transfers got `EXPIRED` 92 times. None executed. |

### Findings

- **The load generator fell behind** by 9 s in run 1, 38 s in run 3 and 7 s in run 5. No deadline was missed and no row unfinished, so they are not inconclusive. But run 3's 4.5 million rows took
  41 s instead of 30, so it does not show that 150,000 transfers/s are sustained under faults.
- **Run 1's power losses lasted 9 to 12 s**, against 0.6 to 2.9 s in the trace, because the harness restarts 912 nodes on one machine. They suspend `deadline` for 49 of its 130 s.
- **Run 2 missed the target of a p99 within 300 ms while placement changes:** 2.9 s during the drain and 633 ms during the rebuild, with nine hosts and the spam on one machine.
- Run 2 left 163 rows unfinished, all to the spamming chain and due in the last 10 s, when the operator's key was rotated. The errors are `UNKNOWN_REGISTRY_VERSION`, so the rogue process
  probably does not adopt a new registry version.
- In run 12, only 101,237 of 400,007 due valid flooding claims were sent, because the flood bounds its calls in flight.

### Not checked

- Separate machines, and a real loss of power. A disk's own cache is not modelled.
- Spam, random faults, operator actions, moves and a failing store all in one run: runs 1 and 2 divide them. A store that loses or alters objects.
- Lies at full size other than `overdraw`, oversized errors and a lying relayer.
- Admitting a member, adding a host, faults of the controller, claim policies, backups, upgrades, payouts, listings, the other SDKs, and P6 beyond witness sizes.
- The product's changes since `cd534d4` were not read.

## Eighth check

Commit checked: `ba2e0f8`, both the nodes and `buttonwood-bench`, in the `release` profile. Runs 1 and 2 used `554bae5`, before the last fix of the id index.
The check's author wrote none of that code. **All 8 runs passed at their first attempt, and no client saw a broken promise.**

| Change since `39cdd3f` | Could break |
|---|---|
| The id index holds 64-bit fingerprints, which the stored operations confirm | A repeat of an old id executes again, or gets another receipt or a final error (P7) |
| Four segments move to the object store at once | Old claims, receipts or epochs are lost (P1, P2, P4) |
| Faster failure detection and elections | A failover loses or repeats a claim, or a former leader answers a read (P1, P3, P4, P7) |
| Leader fitness probes and relayer timeouts | An unfit leader stays, or deliveries stop (P5) |

### Method

Each run had a new seed, and they ran one at a time. Runs 1 and 2 had 1,500 transfers/s, on 8 cores that a compilation shared. The others had 300 chains and 15,000 transfers/s, on 32 cores.

In runs 1 to 3, history moved to the store after 2 s, in segments from 64 KiB, and the store was paused for 15 s under load. One added `duplicate_withdrawals` repeated early rows:
30% after up to 80 s, 30% after up to 120 s, and 2% after up to 80 s.

A second program, not in the repository, checked each `history.bin` again for double credits, lost claims, forks, differing receipts, executed refusals and oversized witnesses.
It found none, and gave the counts below. It shares only the decoder, and was not tested on altered records.

### Runs

| Run | Scenario | Seed | Faults | Credits | Claim receipts | Repeats with a receipt | Of those, sent over 30 s after the first receipt | p99 | Result |
|---|---|---|---|---|---|---|---|---|---|
| 1 | `random-faults`, 30 chains, with a store | 958201 | 124 | 199,848 | 43,535 | 20,712 | 10,541 | 12.4 s | Passed |
| 2 | `partitions`, 30 chains, with a store | 958202 | 13 | 268,211 | 10,816 | 27,174 | 16,173 | 147.0 s | Passed |
| 3 | `spam-and-random-faults`, with a store | 958211 | 108 | 1,811,400 | 168,370 | 65,962 | 6,771 | 17.4 s | Passed |
| 4 | `sick-sequencers` | 958212 | 6 | 890,244 | 35,948 | 0 | 0 | 488 ms | Passed |
| 5 | `process-failures` | 958213 | 111 | 893,083 | 81,556 | 45,079 | 78 | 36.0 s | Passed |
| 6 | `final-errors` | 958214 | 5 | 595,351 | 24,107 | 9,209 | 0 | 24.2 s | Passed |
| 7 | `sick-aggregator` | 958215 | 3 | 2,007,523 | 81,065 | 0 | 0 | 1.8 s | Passed |
| 8 | `disk-loss` | 958216 | 40 | 1,733,051 | 82,299 | 0 | 0 | 8.4 s | Passed |

The p99 includes the rows of the faults' targets, and outages of the whole network.

### Evidence for each promise

| Promise | Evidence |
|---|---|
| P1 | No position repeats among 8,398,711 credits, and all 527,696 claim receipts are in their epochs. All 12 power losses dropped unsynced writes. |
| P2 | All 1,856 audits passed, 356 of them with a store. The final balances are exact. |
| P3 | `certified_exit` and `retriable_errors` found nothing, also in `partitions`. |
| P4 | All 13,506 reads that were sent after a claim's credit found it. No height or status was stale, and no header forked. |
| P5 | No healthy chain missed a deadline, also in runs 4 and 7, whose faults suspend none. Every row between honest chains finished, in run 3 beside 104 million spam exits. |
| P6 | Every honest witness among 1,487,520 epochs is at most 2 kB, plus 3 kB for each claim and exit. |
| P7 | In run 6, 100 payments got `INSUFFICIENT_BALANCE` 419 times, and 46 transfers got `EXPIRED` 92 times. None executed. |
| An id executes once | All 168,136 receipts of repeats have the first receipt's epoch and position, and 33,563 of those repeats were sent over 30 s after it. Other repeats of an executed id got only retriable errors. During the load of runs 1 to 3, replicas made 48,085 reads of objects, and 861 reads or uploads failed. |

### Findings

- **Two p99s are above the seventh check's:** 488 ms against 208 ms in `sick-sequencers`, and 36 s against 23 s in `process-failures`. Each is one run with another seed, and the commits
  were not timed alternately, so a regression is neither shown nor excluded. `sick-aggregator` had 1.8 s against 2.4 s.
- Run 5's two power losses overlapped and lasted 29 s together, against 1.5 s in the trace. Its load generator fell behind by 9 s.
- In run 4, the chain whose sequencer lost the relayers had a p99 of 5.5 s in the next 5 s.

### Not checked

- A new id with a false candidate in the index: no run forces a collision, so only the simulation covers that, and the fix `f84aab7`.
- Which repeats read an object, and how many segments moved at once. The record shows neither.
- The release archive's profile-guided build, separate machines, and a real loss of power.
- `sequencer-failover`, `abuse`, `floods`, `partitions` at full size, and rates above the peak, so also the overload that `e9e7f35` addresses.
- Operator actions, placement, backups, upgrades, listings, the other SDKs, a store that loses or alters objects, and P6 beyond witness sizes.
