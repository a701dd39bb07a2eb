# F3, F5 to F8 and F11: wrong answers of release 0.3.0

**Found by** independent testers, which were models.

## F3: new invoices counted as settled

A payout's ids cover its payments, and not its invoices. So a finished name with new invoices and equal amounts exited 0.

| Option | Result |
|---|---|
| Put the invoices into the payments' digest | Rejected. An unfinished payout of 0.3.0 would conflict with itself, and a corrected invoice number under a new name would pay twice. |
| One self-transfer whose id encodes the invoices' hash | Rejected. Two concurrent runs would both record theirs. |
| A third list of guards, salted with the wallet's key | Chosen. One of two concurrent runs conflicts. It costs one more epoch, and only for files with invoices. |
| Refuse paid rows whose invoices are not recorded | Rejected. The documented repeat of every earlier payout with invoices would fail. Such a run reports `has_unconfirmed_invoices`, which stays a known issue. |

The guards are looked up after the rows. In the other order, a run could miss the guards of a concurrent one and then find its rows.
Test: `other_invoices_with_the_same_amounts_never_count_as_paid`.

A tester, which was a model, ran 24 races of three files with other invoices, and sent SIGKILL to runs in half of them. Exactly one file paid each time. It found that a results file
escapes an invoice such as `-`, and then conflicted with its own payout. The hash now ignores that escape.

## F5: a restore into a directory that nobody reads

`restore` needs `--state-directory`, unless the replica's network has no hosts or its `data_directory` is absolute. The same mistake with the host's data directory,
instead of the replica's, is refused too. Test: `a_replica_with_only_its_rotated_key_is_backed_up_restored_and_started`.

## F6: a stream that resumes without a hash

Each recovery installs a key, but the registry does not tell it from a rotation, and nothing bounds the heights that it voided. So only an epoch under the
first key is known to be the original. Any other start above height 1 needs the hash, or a reader that declares itself new. `stream` now prints each epoch's hash.
The gRPC and JSON subscriptions keep no cursor, and their callers compare `previous_hash` themselves.
Tests: `a_stream_without_a_hash_starts_only_after_an_epoch_that_no_recovery_can_have_replaced`, and its counterpart in `rotation.test.ts`.

## F7: keys in core dumps

Every command sets `PR_SET_DUMPABLE` to 0 before it reads a file. A `coredump_filter` of 0 would keep the registers, and the kernel's special `RLIMIT_CORE` of 1 cannot be set
under the unit's hard limit of 0. The price is that an unprivileged profiler or benchmark cannot read a node's `/proc/PID/io`, so one variable turns it off.
Test: `a_command_that_aborts_while_it_reads_a_key_is_not_dumped`. No collector was run.

It also hid the supervisor's descriptor of the host's measure, which no test showed, because they run as root. Under another user, all 15 nodes of a devnet got `EACCES`
and each started its own meter. Nodes now inherit the descriptor. Test: `child_opens_the_page_without_the_descriptor_of_its_supervisor`.

## F8: a backup from before an upgrade

Release 0.2.0 used log ids again after a recovery, and recorded none. So a restored log of that release cannot be shown to be a prefix of its peers', and the replica
still moves it aside and copies their data ([L5](L5-discarded-history-overwrites-peers.md)). It no longer blames a recovery or reports `diverged` meanwhile, and `devnet up` waits
for its restart. Test: `a_devnet_starts_with_a_backup_from_before_its_upgrade`.

A history's id came from `DefaultHasher`, which may differ between builds (F19). It is now XXH3 of the Borsh encoding. `the_id_of_a_history_is_frozen` has a value from the reference library.

## F11: the explorer

While the destination is closed, silent or external, the remaining steps are "Unknown", with the advice against paying again. Balances have the time of their read, and the notice of an
outage dates only the health checks. Tests: `outcomes.test.ts`.
