# Independent review of the changes since d7550aa

A reviewer who wrote none of the changes compared every changed test with its earlier version, and read the
code that decides about money or authority.

## Tests

| Test | Change | Verdict |
|---|---|---|
| `subscription_catches_up_from_the_history_while_epochs_continue` | None, but `CREDIT_WINDOW` grew from 8,192 to 32,768 | **Weaker:** its backlog of 31,600 credits fitted one window. Restored: 3.9 windows again, derived from the constant. |
| `flood_of_repeated_bundles_stops_at_the_relayer` | The same | **Weaker:** 18,000 credits fitted one window. Restored to 2.2 windows. |
| `stalled_destination_gets_one_credit_window_and_delays_no_other` | Workload derived from the window | As strict |
| The router's slow destination; the spam scenarios; the slow reader | None | They still exceed the window, or use the constant |
| `other_operator_is_refused_until_its_key_is_installed` | Rewritten as `new_record_needs_the_current_operator_key` | **Weaker:** no client refused a server's signature any more. Restored in a test of its own, with another for the operator's own record. |
| Rogue credentials | One assertion added | As strict. It did not try the new backup, push and forwarded-check services, and now does. |
| `start_spam`'s time limit | Extended by overlapping outages | **Weaker** for `random-faults`, by up to 1 s an outage. The extension now applies only to spam that lasts to the end of its trace. |
| A kill of a rogue chain's process | Pauses it | It concerns only the dishonest chain |
| The aggregator's recovery check | Equal applied indexes became "at least the highest just before" | As strict: the log never stops growing |
| History check of balances, heights and rejections | Parallel, and with a clock margin | As strict on one machine, where the margin is 0 |
| `spam-restart`, `claim-history`, `deep-exit-tree` | Rewritten | At least the same sizes, and more restarts |
| CLI refusal of a withdrawal to its own chain | Uses `--output`, because `--destination` there is now a local transfer | As strict |
| The SDK's URL test | `https` is valid | As strict: two other invalid URLs replace it |
| Python export test | The checksum is per frame | As strict |
| Aggregator registry, audit, checker, differential, configuration, genesis, keys, mock cluster, replication group, storage model, admission, trace, Python registry | Follow new types and names, or add cases | As strict |

## Code

These were read, not model-checked, and nothing in them breaks P1 to P6:

| Change | Why it holds |
|---|---|
| Balance cache | It lasts one term. A load never overwrites an entry, and a full cache is emptied only on an applied parent. |
| Transfer ids in a flushed snapshot | The table is skipped only while the view is the same `Arc`, which the job keeps alive. Each flush makes a new one. |
| Filling on an uncommitted parent | The draft sees the parent's ids, claim runs, balances and exit count. A parent with token operations is awaited. An answer that names the parent waits for that height's certificate in the same term. |
| Shared certificates | Each receipt is checked against its operation and the header. The flag is set only after a verification. |
| Sparse segments | A hole reads as zeros, as a filled block does |
| The open gap | It is never deleted, so a missing key still means an untouched source |
| Snapshots that reuse the archive | Only applying the log appends to it, and only full segments below the reused length are linked |
| Election after a restart, handover | Both need `may_campaign`, and no read relies on a lease |
| Hub calls, policy, admin and backup services | Each checks the chain's key, the token authority or the node's identity |
| Payout files | Ids depend on the name and the payments alone, and guards precede every payment |

## Defects

| Defect | Outcome |
|---|---|
| Public errors and `status` quoted replicas' private addresses | Reproduced. A connection error now names only the node. |
| Reads of a paused chain waited for their timeout | Reproduced. They fail at once with `CHAIN_STOPPED`. Answering from the last certified state would need a second copy of the ledger. |
| A paused chain's policy could not be changed after a failover | Found here, and reproduced. The policy no longer waits for inherited epochs. |
| The status kept the refusal for a pause after the resumption | Reproduced. The aggregator now omits it once the chain is active. |
| One client could empty a gateway's search budget | Half of the bucket is now reserved for clients within 1,000 chains a second |
| A forged node record outlives the rotation of the operator's key | Reproduced, and it remains a limit. `operator publish` now names the nodes that hold one, and a test follows the procedure that removes it. |

Revoking such records automatically would need the rotation to pin the valid ones, and replicas to lower an
incarnation that they have durably fenced, which the restart gate's safety argument forbids. A thief who acts
before the rotation can also rotate the key first.

`history_has_no_gap_or_repeat_while_transfers_flow_and_the_sequencer_changes` failed once, beside 13 other
cluster tests and a build, probably because a chain was unanswered in a search. It passed 14 further runs, 10 of
them at once on two cores. Its assertion now prints the chain's error. A [later review](design-review-edge.md#the-history-test-that-failed-once)
reproduced such a failure.

## The aggregator's recovery check

`4d5d818` replaced "all replicas report one applied index" by "each has applied what any had just before". It was
checked separately, and not by its author. Both forms compare only indexes and terms, and a replica that is stuck or
in another term still fails, so it is as strict for a log that keeps growing.
