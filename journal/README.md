# Journal

Each file records one decision or bug: the problem, the options with their numbers, and what failed. An entry describes the code of its time. Models wrote them, and every tester and reviewer that they mention was a model.

[Where the time goes](measurements/where-the-time-goes.md) has the latest figures at full size.

## Measurements and benchmarks

- [Where the time goes, after pushed delivery](measurements/after-pushed-delivery.md)
- [Where the time goes, after the packed stream](measurements/after-the-packed-stream.md)
- [Where the time goes, after the parallel apply](measurements/after-the-parallel-apply.md)
- [A chain after 100 million transfers](measurements/aged-chain.md)
- [Baseline](measurements/baseline.md)
- [The benchmark's hosts, small clients and scale](measurements/benchmark-hosts-and-scale.md)
- [Measuring the spam, history, overload and memory targets](measurements/benchmark-rows.md)
- [Measuring on separate machines, and what limits the next 10x](measurements/cluster-limits.md)
- [What the correctness fixes cost at the peak](measurements/cost-of-fixes.md)
- [Latency and idle cost outside the sequencer](measurements/hub-latency.md)
- [The load generator and the history check](measurements/load-generator.md)
- [300 busy chains on one machine](measurements/many-chains.md)
- [Measurements of release 0.2.0](measurements/measurements-0.2.md)
- [Memory](measurements/memory.md)
- [Placing, supervising and rebalancing nodes on several hosts](measurements/multi-host.md)
- [Performance of release 0.1.0](measurements/performance-0.1.md)
- [Performance of releases 0.2.0 and 0.3.0](measurements/performance-0.3.md)
- [A profile-guided build](measurements/profile-guided-build.md)
- [What saturates on separate hosts](measurements/saturation-on-separate-hosts.md)
- [Thousands of chains on one machine](measurements/thousands-of-chains.md)
- [Where the CPU goes at 300 chains, and what reduced it](measurements/throughput.md)
- [The tools at 4,000 chains](measurements/tools-at-scale.md)
- [Where the time goes](measurements/where-the-time-goes.md)

## Tests and reviews

- [Twelve contradictions between the documents](testing/contradictions.md)
- [Design review of the core crates](testing/design-review-core.md)
- [Design review: API, gateway, SDKs, audit, command line and benchmark](testing/design-review-edge.md)
- [Checks of the first fixes after a53b9efc](testing/checks-of-the-first-fixes.md)
- [Fault harness](testing/fault-harness.md)
- [Faults and invariants for each cause of lost data](testing/faults-for-the-lost-data-causes.md)
- [Final answers of gateways and chains](testing/final-answers-review.md)
- [Tests that failed by chance](testing/flaky-tests.md)
- [Tests that may depend on chance, and expected failures](testing/tests-that-depend-on-chance.md)
- [Freezing the formats](testing/format-freeze.md)
- [Fuzzing and differential testing](testing/fuzzing.md)
- [Independent check of replaced and loosened tests](testing/independent-check-of-replaced-tests.md)
- [Independent review of the changes since d7550aa](testing/independent-review.md)
- [The changes of 0.2.0 against their libraries](testing/library-review-0.2.md)
- [Independent promise check on separate machines](testing/promise-check-hosts.md)
- [Independent promise check](testing/promise-check.md)
- [Independent promise check of release 0.4.0](testing/promise-check-0.4.md)
- [What replication and storage assume](testing/raft-and-storage-assumptions.md)
- [The recovery tests without their fixes](testing/recovery-tests-without-fixes.md)
- [Review of 0.2.0](testing/review-0.2.md)
- [Review of the short fingerprints and the overload changes](testing/review-index-and-overload.md)
- [Review of placement](testing/review-placement.md)
- [Review of the speed work](testing/review-speed.md)
- [Rogue members](testing/rogue-members.md)
- [Second checker](testing/second-checker.md)
- [Deterministic simulation](testing/simulation.md)
- [One harness for the system tests, and a shorter CI](testing/system-tests.md)
- [Four client tests that had become weaker](testing/tightened-client-tests.md)
- [What the network code assumes of its libraries](testing/tls-and-rpc-assumptions.md)
- [Checking the upgrade from 0.1.0](testing/upgrade-check.md)

## Protocol, hashing and certification

- [Abandoning epochs](protocol/abandoning-epochs.md)
- [The aggregator under thousands of chains](protocol/aggregator-under-thousands-of-chains.md)
- [Aggregator and checker: ordering, isolation and time](protocol/aggregator.md)
- [Hashes and signatures in batches](protocol/batch-hashing.md)
- [The checker submits the header](protocol/checker-submits.md)
- [Closing a chain](protocol/closing-a-chain.md)
- [The Merkle map in an arena](protocol/merkle-map-arena.md)
- [One Merkle map over `u128` keys, paged from the store](protocol/merkle-map.md)
- [The nullifier set: gaps or claimed positions](protocol/nullifier-set.md)
- [Outflow limits and a replaced authority](protocol/outflow-limits.md)
- [Outflow limits in checkpoint time](protocol/outflow-limits-in-checkpoint-time.md)
- [Making a final error final](protocol/refusals.md)
- [The latency of a registry change](protocol/registry-changes.md)
- [Merkle maps stored in pages](protocol/merkle-map-pages.md)
- [Wallet signatures in eight lanes](protocol/signatures.md)
- [Checkpoint time after an outage](protocol/time.md)
- [The speed of `verify_witness`](protocol/witness-speed.md)

## A chain: sequencing, storage and history

- [Balances and the balance tree in memory](chain/balance-runs.md)
- [Batching on the host's load](chain/batching-on-host-load.md)
- [One batching policy](chain/batching-policy.md)
- [A busy chain's serial epochs, and the disk at 200,000 transfers a second](chain/busy-chain.md)
- [The stages of a chain with 4,000 peers](chain/busy-chain-stages.md)
- [The main thread of the two busiest chains](chain/busy-main-thread.md)
- [The cost of a transfer against its goals](chain/transfer-cost-goals.md)
- [One chain at hundreds of thousands of transfers a second](chain/chain-throughput.md)
- [Compact history](chain/compact-history.md)
- [Stopping the chain that fills a disk](chain/disk-guard.md)
- [Writing less to a disk that slows down](chain/disk-writes.md)
- [The epoch store](chain/epoch-store.md)
- [First touches of memory in a busy replica](chain/fresh-pages.md)
- [Indexing history by wallet without slowing settlement](chain/history-index.md)
- [Reads across roles](chain/linearizable-reads.md)
- [The object store](chain/object-store.md)
- [Serving from old epochs without rebuilding one for each request](chain/old-epochs.md)
- [Reads of a busy chain](chain/reads-of-a-busy-chain.md)
- [Copies and allocations for each row](chain/row-copies.md)
- [An epoch as rows](chain/row-format.md)
- [Only the sequencer verifies a block](chain/sequencer-compaction.md)
- [One pure, pipelined core](chain/sequencer-core.md)
- [One uncommitted epoch at a time](chain/sequencer.md)
- [Small changes to the cost of an epoch](chain/small-epoch-tuning.md)
- [State storage](chain/state-storage.md)
- [The transfer id index](chain/transfer-id-index.md)
- [Storing witnesses or regenerating them](chain/witness-storage.md)
- [What was signed before a rebuild or a recovery](chain/signing-fence.md)

## Replication, failures and recovery

- [Detecting silent nodes](replication/failure-detection.md)
- [One measure of a host](replication/host-load.md)
- [The cost of an idle chain](replication/idle-cost.md)
- [A leader that cannot do its job](replication/leader-fitness.md)
- [Leadership follows speed](replication/leadership-follows-speed.md)
- [The log archive, and recoveries from what is left](replication/log-archive.md)
- [Branches of the log archive](replication/archive-branches.md)
- [The log's envelope](replication/log-envelope.md)
- [Restarting every replica at once](replication/mass-restart.md)
- [A reboot beside a dead host](replication/reboot-beside-a-dead-host.md)
- [Recorded generations](replication/recorded-generations.md)
- [Recovery of a whole network](replication/network-recovery.md)
- [Planned restarts](replication/planned-restarts.md)
- [Probes on a symptom](replication/probes-on-a-symptom.md)
- [The Raft gate: openraft stays](replication/raft-gate.md)
- [Finding and repairing damaged data](replication/repair.md)
- [The cost of a quiet replica](replication/replica-cost.md)
- [Fewer tasks and threads in a replica](replication/replica-loop.md)
- [The cost of replicating a small epoch](replication/replication-cost.md)
- [Replication](replication/replication.md)
- [Rolling upgrades](replication/rolling-upgrades.md)
- [The restart gate](replication/restart-gate.md)
- [Slow disks and slow checkers](replication/slow-disks.md)
- [Counting a small epoch](replication/small-epoch-counts.md)

## Delivery, transport and overload

- [Honest latency under abuse](network/abuse.md)
- [Delivery at scale](network/delivery-at-scale.md)
- [Delivery of automatic claims](network/delivery.md)
- [Membership and key rotation](network/membership.md)
- [Overload: bounds in time, and refusals at the edge](network/overload-bounds-in-time.md)
- [Reactions that deepen an overload](network/overload.md)
- [The packed stream](network/packed-stream.md)
- [Paced returns](network/paced-returns.md)
- [What a node knows about the other chains](network/partial-membership.md)
- [Pushed delivery](network/pushed-delivery.md)
- [Pushed routes, and what opened connections](network/pushed-routes.md)
- [One stream of batches from a gateway to a chain](network/shared-chain-stream.md)
- [Bounds on shared resources](network/shared-resources.md)
- [Node-to-node transport](network/transport.md)
- [What a unary call costs a gateway](network/unary-path.md)
- [Quiet chains beside an overloaded one](network/quiet-chains.md)

## Payments, clients and operations

- [The audit's state and the reconciliation](product/audit-state.md)
- [Claim policy, backups and chains on other software](product/chain-operator.md)
- [What the clients' decisions rest on](product/client-decisions.md)
- [Safe defaults](product/defaults.md)
- [Running 900 processes on one machine, and auditing them](product/deployment.md)
- [Keeping the busiest chains away from the small ones](product/dominant-chains.md)
- [Explorer](product/explorer.md)
- [Knowing that transfers settle](product/health.md)
- [Moving sequencers by measured load](product/load-balancing.md)
- [Metrics and the public port](product/monitoring.md)
- [Paying a file exactly once](product/payout-files.md)
- [Payouts on records](product/payouts-on-records.md)
- [Placement that changes](product/placement.md)
- [The public API, gateway and SDK](product/public-api.md)
- [TLS on public ports by default](product/public-tls.md)
- [Signed answers](product/signed-answers.md)
- [API keys](product/api-keys.md)
- [How a replica learns that the network has API keys](product/replica-ports-and-api-keys.md)
- [References and protocol version 2](product/references.md)
- [Returns](product/returns.md)
- [P-256, Ethereum and threshold wallets](product/wallet-keys.md)
- [Retiring a chain](product/retirement.md)
- [Booking times and statements](product/statements.md)
- [Limits on tasks](product/task-limits.md)
- [TypeScript SDK](product/typescript-sdk.md)
- [Waiting for settlement instead of polling](product/waiting-for-settlement.md)

## Bugs

L is lost data or created money, A a wrong answer, S security, H a hang or crash, R a bug that was first suspected from reading, and F a fault of release 0.3.0.

- [`transfer` exited with "refused for good" after the debit](bugs/A1-final-error-after-debit.md)
- [A2: a deposed sequencer refused an acknowledged claim](bugs/A2-deposed-sequencer-refuses-claim.md)
- [A240: `deploy wait` ignores a lag of checkpoint time](bugs/A240-wait-ignores-time-lag.md)
- [A final `REFUSED_BY_POLICY` for an id that then executed](bugs/A3-local-refusal-of-a-given-id.md)
- [The results file called paid rows `unpaid`](bugs/A4-results-call-paid-rows-unpaid.md)
- [An operation executed after its true expiry](bugs/A5-execution-after-expiry.md)
- [The destination's check failed open](bugs/A6-destination-check-fails-open.md)
- [`reconcile` said `balanced` under a retired key, and after a failed export](bugs/A7-reconcile-balanced-without-evidence.md)
- [A8: a listing omitted items and looked complete](bugs/A8-listing-looks-complete.md)
- [A9: `FindWallet` hides an incoming transfer](bugs/A9-find-wallet-hides-incoming-transfer.md)
- [Final errors from an outdated registry](bugs/A10-outdated-final-errors.md)
- [One call's operations execute out of order](bugs/A11-batch-reordered.md)
- [Waits used health checks of any age](bugs/A12-stale-health-checks.md)
- [A13: `status` misses an undelivered exit, and blames an honest chain](bugs/A13-status-misreports-health.md)
- [A payout passed a closed chain, listed one refusal, and could not resume](bugs/A14-payout-checks.md)
- [Honest exports and receipts failed verification](bugs/A15-honest-evidence-fails.md)
- [A chain that was cut off during a recovery serves a lost credit](bugs/A16-member-serves-lost-credit.md)
- [One output or position decided for the others](bugs/A17-one-output-decides-for-others.md)
- [A fast clock at `deploy generate` put checkpoint time ahead](bugs/A18-genesis-clock-ahead.md)
- [`deploy apply` reported edits as applied that it ignored](bugs/A19-A27-ignored-topology-edits.md)
- [A19: a repeated `SetClaimPolicy` got a final error](bugs/A19-repeated-policy-update.md)
- [A wrong network was retriable, and an output file replaced a backup's manifest](bugs/A19-wrong-network-and-backup-manifest.md)
- [A20: the explorer invites a second payment](bugs/A20-explorer-invites-second-payment.md)
- [A fallback URL of another network gave final errors and wrong balances](bugs/A21-fallback-of-another-network.md)
- [After a recovery the deposit feed omitted a deposit and kept a void one](bugs/A22-deposit-feed-after-recovery.md)
- [`transfer` exited 3 when a policy refused its claim after the debit](bugs/A23-refused-claim-after-debit.md)
- [A partitioned first gateway gave wrong answers](bugs/A24-partitioned-first-gateway.md)
- [The example chain returned a void proof after a recovery](bugs/A25-example-chain-void-proof.md)
- [An output file replaced a TLS key that followed its certificate](bugs/A26-output-replaces-pem-key.md)
- [A28: the deposit feed missed a recovery](bugs/A28-feed-misses-recovery.md)
- [A29: a repeat signed an earlier time than the interrupted run](bugs/A29-repeat-signs-earlier-time.md)
- [A30: the Rust stream hid a recovery](bugs/A30-rust-stream-misses-recovery.md)
- [A31: a repeat said that a settled output waited for a claim](bugs/A31-repeat-reports-settled-as-waiting.md)
- [A32: an operation overtakes one that waits for quota](bugs/A32-quota-reorders-batch.md)
- [A33: a stale gateway lists a settled transfer](bugs/A33-stale-gateway-lists-settled-transfer.md)
- [`host restore` kept an aggregator that had run on since its restore](bugs/A34-restore-keeps-advanced-aggregator.md)
- [A35: a final error during a rotation of the operator's key](bugs/A35-final-error-during-operator-rotation.md)
- [A36: the explorer denied a transfer from an external chain](bugs/A36-explorer-denies-external-transfer.md)
- [A37: a page token survives a recovery](bugs/A37-page-token-survives-recovery.md)
- [A38: a chain debits a withdrawal to a closed chain](bugs/A38-chain-debits-to-closed-chain.md)
- [A41, A42: two decisions by cached state](bugs/A41-A42-cached-registry-and-policy.md)
- [An expired operation executed just after a suspension of the aggregator](bugs/A50-A51-expiry-after-suspension.md)
- [A55: a retry signed an earlier time](bugs/A55-retry-signs-earlier-time.md)
- [A repeated `replace-host` ignored a corrected argument](bugs/A56-replace-host-ignores-arguments.md)
- [A60: a paused or closed chain hid a recovery from streams](bugs/A60-paused-chain-hides-recovery.md)
- [A61: another payment's credit settled a transfer](bugs/A61-other-credit-settles-transfer.md)
- [A62: an empty journal line without a hash hid a recovery from the deposit feed](bugs/A62-empty-line-hides-recovery.md)
- [A70: a failed survey looks healthy](bugs/A70-failed-survey-looks-healthy.md)
- [A75: a failed command's update reversed a later command](bugs/A75-delayed-registry-update.md)
- [A76: a second move of a running host kept its credentials](bugs/A76-second-move-counts-as-repeat.md)
- [A78: a payout kept debiting rows after its destination refused them](bugs/A78-payout-debits-after-refusal.md)
- [A81: `balance` printed balances of several heights as one](bugs/A81-balance-mixes-heights.md)
- [A86, H113 and H114: one member fails an answer about all chains](bugs/A86-H113-H114-member-fails-shared-answers.md)
- [A88: an export named a reopened chain nowhere](bugs/A88-export-omits-reopened-chain.md)
- [A89: `reconcile` balanced without the export of a chain that had run](bugs/A89-reconcile-trusts-stale-marker.md)
- [A203: after a recovery, new payments got other payments' statement ids](bugs/A203-statement-entry-id-reused.md)
- [F1: an error read as an empty answer](bugs/F1-errors-read-as-empty.md)
- [F3, F5 to F8 and F11: wrong answers of release 0.3.0](bugs/F3-F11-wrong-answers.md)
- [F15 to F21: refusals, crashes and delays of release 0.3.0](bugs/F15-F21-delays-and-refusals.md)
- [Exports and the deposit feed made no progress over a slow link](bugs/H1-downloads-over-a-slow-link.md)
- [Timeouts sent appends and witnesses again while they were in transit](bugs/H1-transfers-between-nodes.md)
- [H152: two seeds with returns failed](bugs/H152-two-seeds-with-returns.md)
- [H2: leaders that only some nodes could reach](bugs/H2-leaders-that-only-some-nodes-reach.md)
- [A leader kept its role after a stalled read, or while its appends were lost](bugs/H2-stalled-reads-and-lost-appends.md)
- [H232: chains miss the deadline after a power loss at the customer's peak](bugs/H232-power-loss-at-the-peak.md)
- [A crashed follower with a slow disk stays behind the gate](bugs/H3-follower-watermark-ahead-of-log.md)
- [H4: held exits were not credited once allowed](bugs/H4-held-exits-not-credited.md)
- [H5: spam stopped its destination, and a restart renewed the disk allowance](bugs/H5-spam-stops-destination.md)
- [`deploy apply` could not finish](bugs/H6-apply-cannot-finish.md)
- [A command in an older copy of a directory stopped chains](bugs/H7-commands-in-an-older-copy.md)
- [The controller shut out working hosts](bugs/H8-working-hosts-shut-out.md)
- [A Rust subscription in a `select!` loop never reconnected](bugs/H9-cancelled-stream-never-reconnects.md)
- [H10: a network does not recover from an overload while clients retry](bugs/H10-overload-recovery.md)
- [Some damage was never repaired](bugs/H11-unrepaired-damage.md)
- [A paused or closed chain could not be exported](bugs/H12-export-of-a-stopped-chain.md)
- [A closed or external chain made listings fail](bugs/H13-listings-with-closed-or-external-chains.md)
- [H14: a credit window capped a pair of chains at the fixed cadence](bugs/H14-window-caps-fixed-cadence.md)
- [H15: one fast clock beside a dead aggregator replica stopped all operations](bugs/H15-fast-clock-beside-dead-replica.md)
- [H15: a node without a rotation of the operator's key could not rejoin](bugs/H15-wiped-host-lacks-rotation.md)
- [Clients locked themselves out of a gateway](bugs/H16-clients-lock-themselves-out.md)
- [H17: `devnet up` failed after a killed one](bugs/H17-devnet-up-after-a-killed-one.md)
- [An empty object stopped offloading](bugs/H17-empty-object.md)
- [A slow member kept a backup from ending](bugs/H17-slow-member-stalls-backup.md)
- [H18: a listing and a cut link delay settlement](bugs/H18-map-read-and-relayer-link.md)
- [H18: GetNetworkInfo uses a replica's read budget](bugs/H18-network-info-read-budget.md)
- [Equally slow disks deposed leaders](bugs/H18-slow-syncs-depose-leaders.md)
- [Exits within quota stopped the example chain for good](bugs/H19-example-chain-oversized-witness.md)
- [TypeScript returned to a silent gateway for 21 s](bugs/H20-retry-returns-to-silent-gateway.md)
- [The example chain fell behind a source](bugs/H21-example-chain-backlog.md)
- [`transfer` claimed its outputs one after another](bugs/H22-transfer-claims-sequentially.md)
- [`host restore` refused the backup whose cut was accepted](bugs/H23-accepted-backup-refused.md)
- [Hosts that left the topology were forgotten too early](bugs/H24-H26-hosts-that-leave.md)
- [An earlier release opened newer data](bugs/H27-format-version.md)
- [`member init` failed once the aggregator's leader had moved](bugs/H28-member-init-after-a-move.md)
- [H29: a large policy starved a held exit](bugs/H29-large-policy-refetches-spam.md)
- [H30: a large batch exceeds the call timeout](bugs/H30-large-batch-at-fixed-cadence.md)
- [H31: a search waits for a closed chain](bugs/H31-search-waits-for-closed-chain.md)
- [H32: a repeated withdrawal needs the aggregator](bugs/H32-repeat-needs-aggregator.md)
- [H33: three commands need the aggregator](bugs/H33-commands-need-aggregator.md)
- [H34: two copies of a deployment skip to the same incarnation](bugs/H34-incarnation-margin-is-reused.md)
- [H35: a payout refused a destination's column](bugs/H35-payout-refuses-destination-column.md)
- [An aggregator leader without checkers kept leading](bugs/H36-aggregator-without-checkers.md)
- [H37: a paused chain is unreadable after a failover](bugs/H37-paused-chain-unreadable-after-failover.md)
- [H38: a distant external chain never certified after a key rotation](bugs/H38-retirement-proofs-exceed-attempt.md)
- [H39: no command reported a closed source's payments](bugs/H39-payout-from-closed-chain.md)
- [A truncated log made its replica diverged](bugs/H40-truncated-log-diverges.md)
- [Reads ended the lease of a distant leader](bugs/H41-distant-leader-loses-role.md)
- [H42: after an upgrade, a wiped host never learned a member's records](bugs/H42-records-under-retired-key.md)
- [H43: an outage of the object store after a rotation](bugs/H43-store-outage-after-rotation.md)
- [H44: a closed destination blocked a started payout](bugs/H44-closed-destination-blocks-started-payout.md)
- [H45: a closed member that never started kept `reconcile` incomplete](bugs/H45-unstarted-member-blocks-reconcile.md)
- [H46: a batch discards a receipt](bugs/H46-batch-discards-receipt.md)
- [Parity did not restore an unreadable last block](bugs/H65-parity-unreadable-last-block.md)
- [H66: slow links to two checkers hold a chain](bugs/H66-slow-checker-links-hold-chain.md)
- [H67: a rewritten log hid intact entries](bugs/H67-rewritten-log-hides-intact-entries.md)
- [H73: the deposit feed could not connect with a deployment's default TLS](bugs/H73-feed-refuses-self-signed-tls.md)
- [H74: a closed chain listed no unclaimed transfers](bugs/H74-closed-chain-lists-no-unclaimed-transfers.md)
- [H75: a command with a short timeout never left a partitioned first gateway](bugs/H75-short-timeout-stays-on-partitioned-gateway.md)
- [H87: the repair of a replica on a low disk stopped its chain](bugs/H87-repair-stops-chain.md)
- [H88: a sequencer whose links lost large packets kept leading](bugs/H88-large-packets-lost-at-leader.md)
- [H89: after a failover, transfers in flight waited for a whole backlog](bugs/H89-failover-queues-transfers-behind-backlog.md)
- [H90: a replica whose archive ended in an unreadable sector could not start](bugs/H90-archive-unreadable-last-sector.md)
- [H91: a stall of all three disks deposed an idle leader](bugs/H91-equal-stalls-depose-idle-leader.md)
- [H92 and H93: two kinds of damage that stopped one replica](bugs/H92-H93-damaged-history-record-and-identity.md)
- [The record of a withheld replacement stopped a returned replica](bugs/H94-withheld-record-fences-returned-replica.md)
- [H95: an operator's command fenced a returned replica](bugs/H95-command-fences-returned-replica.md)
- [An estimate stops an honest source on a low disk](bugs/H96-claim-estimate-stops-source.md)
- [H97: a new payout needs the object store after a key rotation](bugs/H97-payout-needs-object-store.md)
- [H98: a repeated restore was refused after crashes](bugs/H98-repeated-restore-refused.md)
- [H99, H100: a recovery under a retired operator key forked the registry](bugs/H99-recovery-under-retired-operator-key.md)
- [H101: the controller shuts out a running host before its move](bugs/H101-controller-fences-moving-host.md)
- [H107: a paused chain had no latest certificate](bugs/H107-paused-chain-has-no-latest-certificate.md)
- [H108: unread streams stall a proxy's connection](bugs/H108-unread-streams-stall-proxy-connection.md)
- [H115: a lowered quota leaves admitted exits to manual claims](bugs/H115-lowered-quota-strands-exits.md)
- [H116: a closed chain stops answering repeats](bugs/H116-closed-chain-refuses-repeats.md)
- [H117: clients reject the registry after a recovery that lost a change](bugs/H117-feed-after-lost-registry-change.md)
- [H119: after a key rotation, a lagging replica stops its group at the upgrade](bugs/H119-lagging-replica-after-rotation.md)
- [H120: an aggregator replica counts as empty after it has caught up](bugs/H120-marker-outlasts-catch-up.md)
- [H121: a replica panics if its files are removed while it starts](bugs/H121-removed-replica-panics.md)
- [H133: a surviving disk holds no complete cut](bugs/H133-surviving-disk-lacks-cut.md)
- [H134 and H141: two tests with little margin](bugs/H134-H141-tests-with-little-margin.md)
- [H200: a chain that was rebuilt from exports panicked at every sequencer](bugs/H200-rebuilt-chain-panics.md)
- [H201, H206: an exit with a deadline waited for the budget of returns](bugs/H201-unknown-time-postpones-exits.md)
- [H202 to H205: returns delayed other exits, or stopped](bugs/H202-returns-delay-other-exits.md)
- [H233: a lost urgent notice was not repeated](bugs/H233-lost-urgent-notice.md)
- [L210: a repeated sweep executed twice](bugs/L210-repeated-sweep-executes-twice.md)
- [L214 and A226: the data and the clients of a53b9efc](bugs/L214-A226-formats-of-a53b9efc.md)
- [S200: a lying destination stalled an honest source](bugs/S200-lying-destination-stalls-source.md)
- [S201: padded bundles filled a destination's memory](bugs/S201-padded-bundles.md)
- [S210: a blocked source forced 2,000 returns a second](bugs/S210-blocked-source-forces-returns.md)
- [H212: a renewed store credential was reverted, and a recovery used the expired one](bugs/H212-store-credential-has-two-copies.md)
- [H213: `rebuild` could not reach an aggregator that had moved](bugs/H213-rebuild-ignores-learned-addresses.md)
- [H214: `rebuild` called an object missing that the store had](bugs/H214-rebuild-ignores-object-store.md)
- [A move discarded the end of a replica's log](bugs/L1-move-discards-log-tail.md)
- [A payout paid other amounts than its file said](bugs/L2-payout-misreads.md)
- [The aggregator counted empty disks as intact](bugs/L3-empty-disks-count-as-intact.md)
- [An outdated controller deleted running replicas](bugs/L4-stale-controller-deletes-replicas.md)
- [A replica of a discarded history overwrites its peers](bugs/L5-discarded-history-overwrites-peers.md)
- [Putting the original disks back destroys their certified epochs](bugs/L6-original-disks-put-back.md)
- [A claim under a checkpoint that the aggregator's log lacked created money](bugs/L7-claim-under-missing-checkpoint.md)
- [A replica without its tables discarded its log](bugs/L8-deleted-tables-discard-log.md)
- [Damage outside a synced log record lost that record](bugs/L9-damage-outside-synced-records.md)
- [An older copy of the deployment issued an incarnation twice](bugs/L10-reused-incarnation.md)
- [Replaced hosts return, and certify the discarded history](bugs/L11-replaced-hosts-certify.md)
- [A rewind does not restore all state of the cut](bugs/L12-rewind-omits-state.md)
- [A rotation of the aggregator's key left no usable backup](bugs/L13-rotation-invalidates-backup.md)
- [`accept-loss` left a chain stopped](bugs/L14-accept-loss-leaves-chain-stopped.md)
- [An early copy of a member's directory started its chain again](bugs/L15-member-chain-started-again.md)
- [`signAction` signed what a reused object held later](bugs/L16-reused-action.md)
- [A receipt with omitted exits made a payout pay rows again](bugs/L17-receipt-with-omitted-exits.md)
- [`deploy init` in an early copy of `deployment` created money](bugs/L18-init-from-early-copy.md)
- [A backup on the minority side of a partition had an old cut](bugs/L19-partitioned-backup-has-old-cut.md)
- [`host restore` printed one cut and kept another](bugs/L20-restore-reports-other-cut.md)
- [L21: a payout ignored columns that name a payer or a destination](bugs/L21-payout-ignores-columns.md)
- [Undoing a recovery told the operator to move the last copy away](bugs/L22-undone-recovery-with-survivor.md)
- [Two disks from between two recoveries ran a discarded history](bugs/L23-sibling-history.md)
- [A chain that missed two recoveries executed an operation that the first had voided](bugs/L24-chain-misses-two-recoveries.md)
- [An operation that was committed before a backup began was lost](bugs/L25-cut-precedes-backup.md)
- [L26: a payout ignored a labelled source](bugs/L26-payout-ignores-labelled-source.md)
- [One wrong clock let a discarded history win](bugs/L27-clock-orders-sibling-histories.md)
- [Original disks of 0.2.0 cannot undo a recovery](bugs/L28-legacy-disks-cannot-undo-recovery.md)
- [One discarded disk of 0.2.0 replaced both sound replicas after an upgrade](bugs/L29-discarded-disk-undoes-upgrade.md)
- [L30: a payout that continued across a recovery was paid twice](bugs/L30-payout-continues-across-recovery.md)
- [L31: the example chain's `--output-file` overwrote its key](bugs/L31-example-chain-overwrites-key.md)
- [A payout ignores an unknown currency under an unknown header](bugs/L32-payout-ignores-unknown-currency.md)
- [An original disk could not undo a second restore](bugs/L34-undo-after-second-restore.md)
- [L36: a backup took a chain from one lagging replica, and exited 0](bugs/L36-backup-from-lagging-minority.md)
- [L203: one 503 from the store gave an older cut](bugs/L203-unavailable-object-counts-as-damage.md)
- [L207: a full output disk gave an older cut](bugs/L207-full-disk-counts-as-damage.md)
- [L211: a retired chain that was gone moved every later recovery back](bugs/L211-retired-chain-holds-cut-back.md)
- [L212: `export-retirement` refused exports that ran past a recovery's cut](bugs/L212-retirement-exports-past-cut.md)
- [L213: a retirement file that was newer than the backup lost swept balances](bugs/L213-retirement-file-newer-than-backup.md)
- [L215: `retire-chain` stranded a returned payment](bugs/L215-retirement-strands-returns.md)
- [L216: a chain that was gone could not be retired from its backup](bugs/L216-retirement-from-backup.md)
- [L217: a lost branch marker made a recovery take the previous recovery's cut](bugs/L217-lost-branch-marker.md)
- [L218: `retire-chain` gave up the refund of an exit to a closed chain](bugs/L218-retirement-before-closed-destination.md)
- [A chain whose replicas were restored in turn halts one epoch short](bugs/R3-replicas-restored-in-turn.md)
- [R4 to R7: checks that were loosened, or could not see a failure](bugs/R4-R7-loosened-checks.md)
- [A lost object was found only by chance](bugs/R9-lost-objects.md)
- [Three replicas with damaged tables were not repaired](bugs/R10-three-damaged-tables.md)
- [R11: an abandoned move leaked the signing key, and a member's replicas shared a host](bugs/R11-moves-leak-key-and-share-host.md)
- [R12: a connection under a retired operator key, and plain HTTP after an upgrade](bugs/R12-connections-after-a-rotation.md)
- [R13: a member's impossible log crashed `deploy backup`](bugs/R13-impossible-data-crashes-backup.md)
- [R14: stuck rebuilds](bugs/R14-stuck-rebuilds.md)
- [R15: sizes without a bound](bugs/R15-unbounded-sizes.md)
- [R16: observations that were never traced](bugs/R16-untraced-observations.md)
- [R17 and R20: suspected delays](bugs/R17-R20-delays.md)
- [R18: a reboot beside a dead host, and two smaller suspicions](bugs/R18-reboot-beside-dead-host.md)
- [R19: four suspected crashes and hangs](bugs/R19-impossible-command-and-others.md)
- [R21, R24: limits that can cost a user money](bugs/R21-R24-admitted-limits.md)
- [A second lost disk, a memory snapshot, and the loss of every disk](bugs/R22-second-lost-disk.md)
- [Full disks end the aggregator's processes](bugs/R25-aggregator-disks-fill.md)
- [S1: a retired operator key still worked](bugs/S1-retired-operator-key.md)
- [S2: a node in a CA file could issue another host's certificate](bugs/S2-ca-file-node-issues-certificates.md)
- [S3: one client held 4 GiB of a gateway's memory](bugs/S3-decoded-request-size.md)
- [S4: `deploy apply` trusts a hosted member's directory](bugs/S4-hosted-member-files.md)
- [A retired machine got current keys or a new record](bugs/S5-retired-machines.md)
- [S6: cancelled and copied hub calls](bugs/S6-cancelled-and-copied-hub-calls.md)
- [S7: unfunded clients fill a pool of refusals](bugs/S7-refusal-pool.md)
- [`add-key` copied another holder's key, and raced with `deploy apply`](bugs/S8-H25-add-key.md)
- [S9: one chain's resubscriptions delayed other chains](bugs/S9-resubscriptions-fill-outbox.md)
- [S10: one client takes its chain's exit quota](bugs/S10-one-client-takes-exit-quota.md)
- [S11: colliding exits make FindWallet fail](bugs/S11-find-wallet-collision-flood.md)
- [S12: waiting calls hold uncounted memory](bugs/S12-waiting-results-uncounted.md)
- [S13: a stalled chain blocks other statuses](bugs/S13-stalled-chain-blocks-other-statuses.md)
- [S14: many clients delay a large withdrawal](bugs/S14-many-clients-delay-large-withdrawal.md)
- [S16: an unreadable saved request revived a replaced credential](bugs/S16-unreadable-request-revives-credential.md)
- [S17: a forwarded call passes the leader's fence](bugs/S17-forwarded-call-passes-fence.md)
- [S18: a reply of small items fills a gateway's memory](bugs/S18-small-items-fill-gateway-memory.md)
- [S19 and A87: a lying destination answers for its source](bugs/S19-A87-lying-destination-answers-for-source.md)
- [S21: a member's incomplete requests fill a checker's memory](bugs/S21-partial-requests-fill-checker-memory.md)
- [S22: on a low disk, spam is charged to an honest source](bugs/S22-spam-charged-to-honest-source.md)
- [S204: a revoked key's `WaitForCredits` goes on delivering](bugs/S204-revoked-key-receives-credits.md)
- [S208: replicas' ports serve a ledger without an API key](bugs/S208-replica-ports-ignore-api-keys.md)
- [S203: an unfunded transfer's error reveals another chain's wallet states](bugs/S203-errors-reveal-wallet-states.md)
- [S205: claim proofs and the network's status reveal other chains' data](bugs/S205-claim-proofs-reveal-other-data.md)
- [S209: a member's error text controls other users' terminals](bugs/S209-error-text-controls-terminal.md)
- [A206: the explorer shows denied searches as not found, and returns as waiting](bugs/A206-explorer-wrong-answers.md)
- [A213: the explorer shows denials as outages, and hides parts of references](bugs/A213-explorer-smaller-faults.md)
- [H209: clients never leave a gateway whose keys file is unreadable](bugs/H209-no-failover-from-unreadable-keys.md)
- [H221: accepting an unlisted token needs its issuer's API key](bugs/H221-policy-needs-issuer-key.md)
- [H222: an output file replaces an API key](bugs/H222-output-replaces-api-key.md)
- [H223: `HEAD` over HTTP/2 gets a body](bugs/H223-head-over-http2.md)
- [H224: `ACCESS_DENIED` is too large for proxies and gRPC clients](bugs/H224-denial-lists-every-chain.md)
- [T200, T201 and T205: faults of the tests](bugs/T200-T205-tests.md)
- [Three small faults around API keys and streams](bugs/api-key-leads.md)
- [A200: a batch's operations ran out of order](bugs/A200-repeat-reorders-batch.md)
- [A201: a recovery dropped a committed operation if a limit or a new authority followed it](bugs/A201-replay-under-later-rules.md)
- [A202: after a rebuild from exports, every waiting returnable payment was returned](bugs/A202-rebuild-returns-waiting-exits.md)
- [A208: the leader's clocks moved checkpoint time](bugs/A208-leader-clock-moves-time.md)
- [A241: beside a dead replica, a slow follower held checkpoint time back](bugs/A241-slow-follower-holds-time.md)
- [A214: a wait ended with `NOT_CERTIFIED` for a certified credit](bugs/A214-stale-credit-wait.md)
- [A220: `retire-chain` left an admitted withdrawal unrefunded](bugs/A220-retirement-misses-draft.md)
- [A221: a retired chain reported operations as `COMMITTED`](bugs/A221-retired-chain-commits.md)
- [A242: three reads saw a retired chain's void items](bugs/A242-retired-chain-void-items.md)
- [A223: a prepared policy took effect after exit code 3](bugs/A223-prepared-policy-after-refusal.md)
- [H227: a replica's own port ignored a wait's timeout](bugs/H227-replica-ignores-wait-timeout.md)
- [H240: a batch of costly signatures timed out at the fixed cadence](bugs/H240-costly-batch-at-fixed-cadence.md)
- [S207: a lying chain escaped its outflow limit](bugs/S207-outflow-limit-refills-from-1970.md)
- [H251: the example chain stayed stopped after two outages](bugs/H251-example-chain-waits-for-earlier-outage.md)
- [L200: a log archive of five minutes could not be read](bugs/L200-archive-listing-limit.md)
- [L201: the surviving disk had flushed past every cut](bugs/L201-flush-after-site-loss.md)
- [L202: the archive counted the heights of a lost history](bugs/L202-archive-counts-lost-heights.md)
- [L205: one altered upload left a gap under complete cuts](bugs/L205-altered-upload.md)
- [L206: a rehearsal took over the network's log archive](bugs/L206-rehearsal-overwrites-archive.md)
- [Two ways in which the log archive lost a base](bugs/L-archive-catalog-losses.md)
- [H130: the archive lacks a lost chain's last certified epochs](bugs/H130-archive-lacks-last-epoch.md)
- [H215: no cut for a minute after a recovery](bugs/H215-base-waits-for-lost-entries.md)
- [H226: a chain that returned after the retention counted as damaged](bugs/H226-returning-chain-reported-damaged.md)
- [S211: one chain's log aged the cut for all](bugs/S211-log-flood-ages-cut.md)
- [H241: a retired chain blocked `deploy wait` and `deploy apply`](bugs/H241-retired-chain-blocks-apply.md)
- [H220: `upgrade-chains --all` upgraded a chain that runs other software](bugs/H220-upgrade-all-includes-other-software.md)
- [A204: the zone report ignored the attestation threshold](bugs/A204-zone-report-ignores-checkers.md)
- [A211: a refusal from after the cut survived a recovery](bugs/A211-refusal-after-cut-survives.md)
- [L208: after a rebuild from exports, a refused withdrawal executed](bugs/L208-refusal-lost-in-rebuild.md)
- [S202: after a rebuild or a recovery, anyone could replay an authority's old messages](bugs/S202-old-authority-messages-replayed.md)
- [S212: the signing fence of a recovery followed one wall clock](bugs/S212-fence-follows-one-clock.md)
- [H254: a policy that accepted no token stopped automatic returns](bugs/H254-empty-token-list-stops-returns.md)
- [H255: a copied deployment kept the expired store credential](bugs/H255-copied-deployment-keeps-credential.md)
- [L204: the example chain stranded its returns](bugs/L204-example-chain-strands-return.md)
- [A209: a gateway could make a paid row `unpaid`, and a settled transfer `expired`](bugs/A209-gateway-denies-paid-rows.md)
- [A210: equal payments swapped their statuses](bugs/A210-equal-rows-swap-statuses.md)
- [A224: a payout hid its refunds](bugs/A224-payout-hides-refunds.md)
- [A205: a payout with `--no-wait` exited with 0 although rows were returned](bugs/A205-payout-without-wait-hides-returns.md)
- [A227: a returnable payout from a draining chain paid half](bugs/A227-returnable-payout-from-draining-chain.md)
- [A212: `transfer` hid why it waited](bugs/A212-transfer-hides-cause-of-wait.md)
- [A207: importers misread statements (partly fixed)](bugs/A207-statement-import-forms.md)
- [H207: one row's error stopped a payout (also H144)](bugs/H207-row-error-stops-payout.md)
- [H208: a refused TypeScript batch exhausted its connections](bugs/H208-confirmations-exhaust-connections.md)
- [H242: a slow signer made a payout's rows expire](bugs/H242-slow-signer-expires-rows.md)
- [H260: a wait for many expired transfers timed out](bugs/H260-wait-for-expired-transfers.md)
- [S206: a formula after a semicolon in a payout's results](bugs/S206-formula-after-semicolon.md)
