# Checking the upgrade from 0.1.0

The format tests open a small frozen network. This check followed the [changelog's steps](../../CHANGELOG.md#upgrading-from-010) as an
operator would, on a deployment that 0.1.0's release executable (`c15b583`) had generated and run. The new executable was a debug build
of `60a653c`. It was one run on a shared machine, so its times are only indicative.

## The network before the upgrade

Four chains ran on four loopback hosts in four zones, 27 nodes in all.

- 0.1.0's TypeScript SDK sent 9,861 operations in 90 s: local transfers, automatic exits and manual exits. It saved every receipt.
- One payout of 3,000 rows finished. One of 60,000 rows was killed after 31,583.
- 0.1.0's command line saved claim proofs, four page tokens, exports, an audit state and a backup of each group.
- A *snapshot* recorded 16 balances, 36 witnesses and their certificates, four claim proofs, the page after each token, and each chain's
  export of 500 epochs.

## The upgrade

The old SDK kept sending while every host stopped and started. None of its 6,556 operations failed, and the slowest took 3.7 s.
Each chain had about 1,000 old epochs, and migrated them within a minute.

| Check | Result |
|---|---|
| The snapshot by the old command during the migration, and by both commands after it | The same bytes, apart from the balances' heights |
| The old SDK resends all 16,417 operations, and fetches 11,725 credits | The same receipts, byte for byte |
| Its deposit stream from height 0 | Sums to the recipient's balance on each chain |
| Old proof files, and 80 manual exits | Claimed |
| The finished payout, with both commands | Pays nothing |
| The killed payout | Pays the other 28,417 rows. The recipient holds exactly the file's sum. |
| `reconcile` of the old exports, and of new ones on the old audit state with both commands | `balanced` |
| The old command's status, transfers, searches, streams, tokens and policies | Work |
| The old command repeats a refused transfer id after the wallet is funded | Pays |
| Old backups restored to one replica of a chain and one of the aggregator | Both catch up |
| `self_signed_tls = true` on an old gateway | The old command and SDK connect with the CA file from `tls-certificates` |
| `deploy status` against nodes of the other release | Fails, and names both versions |

The migration's code changed afterwards, so a shorter run upgraded a new 0.1.0 network with 6,264 operations to `54f33b8`. After its
migration the snapshot and the receipts were the same, the payout paid nothing, `deploy backup` verified, and the supply reconciled.

## Placement and recovery on the upgraded network

| Procedure | Result |
|---|---|
| `deploy apply` with a `controller_address` and a fifth host, under load | Enrolled the old bundles, moved six replicas and added three nodes. None of 4,689 operations failed, and the slowest took 423 ms. |
| `deploy controller`, with one host stopped | Rebuilt its five nodes |
| Every disk removed, and a recovery from the `deploy backup` of step 6, which was taken during the migration and before both changes of placement | The snapshot's balances and pages are back, an old proof is claimed, and the supply reconciles |
| Every disk removed, and a recovery from the 0.1.0 backups of step 2 | The chains discard their old-format epochs after the cut. The killed payout resumes exactly, and the supply reconciles. |

The last row is why step 2 backs up the aggregator first: its backup is the cut, and a chain recovers only from a later one.

## Findings

- The handshake's version was still 1, although the messages had changed. It is 2 since `60a653c`, and the run found no other defect.
- While a restored network is halted, `status` names the halt and `--check` fails, but each chain's row still shows `healthy` and its
  throughput at the cut.
- After a recovery, exporting 500 epochs took 18 s, and 0.6 s when repeated. Every old checkpoint then needs a retirement proof, and a
  chain fetches 100 a second, as in 0.1.0. That bounds the export of a long history after any rotation of the aggregator's key.

Not covered: systemd, separate machines, a member's chain, 0.1.0's Rust SDK other than through its command line, and the deletion of
old archive files, which needs over 256 MiB of history.

## Second check, with the object store

Two more networks of `c15b583` were upgraded by the same steps, to release builds: one to `0dea60a`, with 1.2 million further exits on one
chain, and one to `6fbeaaf`. Each had four chains on four loopback hosts. Both SDKs of 0.1.0 kept sending during the upgrade. No operation
failed, and the slowest took 2.9 s. `deploy apply` then added a fifth host and a SeaweedFS store, under load.

| Check | `0dea60a` | `6fbeaaf` |
|---|---|---|
| Balances that equal those computed from the operations | All 32,000 | All 32,000 |
| Receipts and credits that the old Rust SDK gets again, byte for byte | All 111,400 and 163,719 | All 21,610 and 32,266 |
| The same with the old TypeScript SDK | All 3,680 and 2,751 | All 1,415 and 1,053 |
| A sample of both, after the moves and with history in the store | The same | The same |
| Witnesses, certificates and claim proofs, with both commands | The same bytes | The same bytes |
| Exports | The same, but for the new checker's registry entry | Likewise |
| Old page tokens | 17; one page lost an exit that was claimed | 15; one page gained a new entry |
| Old proof files, a finished payout and a killed one | Paid exactly once | Likewise |
| `reconcile` on the old audit state, with both commands | `balanced` | `balanced` |
| Old backups restored to single replicas of groups that use the store | They catch up | They catch up |
| A restart of each host in turn, under load | See below | None of 62,500 operations failed |
| Every disk removed, and a recovery from a new backup, and then from those of 0.1.0 | Not run | All 4,576 sampled balances are right both times |

After a recovery, a receipt verifies but has other bytes, as after any rotation of the aggregator's key.

**A change of the block coding needs a new format version.** The first network was restarted host by host from `0dea60a` to `6fbeaaf`.
Between them, `c6e9c46` changed that coding, which no release had. Each replica codes its blocks itself, so their archives diverged. The followers'
comparison refused the uploads, repairs copied peers' blocks over a replica's own, and four replicas stayed in `repairing its archive`.
Nothing refused the mixed builds. The same restart within one build had no such error. So data that a development build before `c6e9c46`
has written must be discarded.

Not covered: systemd, separate machines and a member's chain.

## Third check, on the frozen code

A new network of `c15b583` was upgraded by the changelog's steps to a debug build of `692296d`. It had four chains on four loopback hosts,
and ran on 4 cores of a busy machine. 0.1.0's TypeScript SDK sent 2,875 operations before the upgrade, beside two payouts.

| Check | Result |
|---|---|
| The old SDK keeps sending while every host stops and starts | None of 1,480 operations failed, and the slowest took 3.5 s |
| Four page tokens, 16 witnesses and their certificates, a claim proof, and 200 epochs of each chain's export | The same bytes with the old command just after the start, and with both commands after the migration |
| The old SDK resends all 4,601 operations, and fetches 16,391 credits | The same receipts, byte for byte |
| Balances that equal those computed from the operations | All 804 |
| An old proof file, and 52 manual exits | Claimed |
| A finished payout of 3,000 rows, with both commands | Pays nothing |
| A payout of 40,000 rows that was killed after 19,933 | Pays the rest. The recipient holds exactly the files' sums. |
| Old backups restored to one replica of a chain and one of the aggregator, and then a rotation of the operator's key, under load | Both catch up, all 27 nodes are updated, and none of 246 operations failed |
| `reconcile` on the old audit state with both commands, and of whole exports | `balanced` |
| `deploy backup` just after the start | Verifies |

A first attempt ended before the upgrade, because the script exported 200 epochs of a chain that had only 113.
Not covered in this check: an object store, a controller, a recovery of the whole network, TLS and 0.1.0's Rust SDK other than through its command line.

## Upgrades to 0.4.0

These checks are system tests now, so that each release can repeat them:

```sh
scripts/build-earlier-releases
scripts/test-system upgrades
```

`upgrade_under_load.py` follows the changelog's steps on three loopback hosts, while eight threads send operations. The runs below used release builds of both sides, on three cores of
a busy machine, once each.

| From | Variants |
|---|---|
| 0.1.0 | Plain; killed hosts, kills in the first start and flush, and `upgrade-chains`; through 0.2.0 and 0.3.0 |
| 0.2.0 | Plain; rotated keys, those kills and `upgrade-chains`; an object store and `deploy apply` |
| 0.3.0 | Plain; a host that dies during the stop; one that returns late with the old executable; rotated keys, the kills and `upgrade-chains`; the last two with an object store |

In each, every receipt was the same when its operation was sent again, and the balances equalled those computed from the operations. Each chain's export had the same bytes, with the old
and the new command. An old proof was claimed, a finished payout paid nothing, and a killed one of 30,000 rows paid the rest. The old backup then recovered the network.

A wrong guess: that the killed payout starts again right after that recovery. On an upgraded chain it waits for 6 minutes, as documented, so those variants expect exit code 4 and no debit.

### Clients of 0.3.0 after `upgrade-chains`

A new process of 0.3.0 fails at the registry, which shows nothing about a client that was already connected. So `released_clients_after_activation.py` keeps the TypeScript SDK
connected, and gives the command line the earlier registry through a proxy. Each answer is compared with the current client's. The network has references, returns,
each type of wallet key, a sweep and a refund.

| Call | Result |
|---|---|
| One that verifies a certificate, such as a payment, a settled status or a stream | A retriable error, because the certificate names a registry version that the client cannot decode. The payment can execute. |
| A balance or a history | The current client's answer |
| The status of a returned or refunded exit, or the claim of a returned one | `TRANSFER_RETURNED`, which the Rust SDK wraps in `INVALID_ARGUMENT` |
| A payout that the current client has paid, under its name or another | A retriable error, and nothing is paid |

All 45 system tests that need a released executable had their expected result on a release build of `a652addf`: 43 held, and H13 and R24 showed their known symptoms.

### Findings

- `cargo run --release -- demo`, the README's first command, failed, because a second executable had made the package's default ambiguous.
- `earlier_payout_reported_unpaid.py` could not run, because 0.2.0 cannot read a new network of protocol version 2. It now creates one of version 1.
- The current command line on nodes of 0.3.0 got only errors or right answers, in seven commands that were tried once.

Not covered: systemd, separate machines, TLS, and a real S3 store beside a released executable.
