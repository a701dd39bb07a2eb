# Checking the upgrade from 0.1.0

The format tests open a small frozen network. This check followed the [changelog's steps](../CHANGELOG.md#upgrading-from-010) as an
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
