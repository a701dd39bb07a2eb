# An epoch as rows

[The format](../../docs/row-format.md). A model wrote and tested it.

## Problem

A profile of release 0.3.0 with large epochs gave 46 µs and 1,800 written bytes for a transfer. Entry coding and Raft took 4.2 µs, the
archive 4.7, and the allocator and copies 8. Each replica decompressed an entry, allocated every operation, hashed each sender twice, encoded
the operations again, encoded a witness, and packed both. For an epoch of up to 256 KiB it then executed all of that again, to verify a block.
History, reads and the payment fields needed one form to build on.

## Options

Only the chosen ones were built. The other figures are counted from the layouts.

| Question | Option | Result |
|---|---|---|
| Widths | The prototype's 152-byte row, with a token dictionary and escapes for wide values | Rejected. A token with 18 decimals passes 64 bits at 18.4 units, so ordinary payments would take the escape. |
| | A base and a width for each column of each table | Chosen. No value needs an escape, and a reserved column takes no byte. A number is read with one load, a mask and an addition. |
| Several outputs | One row for each exit, with its key and transfer id | Rejected: 74 bytes for each output of a payout, against about 30 in LZ4 |
| | Operation rows in execution order | Rejected. Proving one exit would read 32 scattered rows. |
| | Operation rows by first exit, exit rows, and an order | Chosen. With single outputs the two links are constant, and the exits of a proof are two contiguous reads. |
| Senders | Stored in the exit row | Rejected: 20 bytes on six copies, and the key has to be hashed anyway |
| Balances | In each row | Rejected. Credits are reordered after execution, and each follower would have to sort. |
| | Sorted rows that name their wallet by index | Chosen. They are absolute, so applying reads nothing. |
| The witness | A second state transition over rows | Rejected. The checker and the replicas must share one. Followers still fill flat vectors of withdrawals and exits for it, but encode no witness of a large epoch. |
| The leader | Applies its own objects | Rejected. It decodes its own rows, and compares their hashes and balances with what it verified. Otherwise a defect of the encoder would reach all replicas, and no checker sees a signature or a balance. |
| Small epochs | Staged and compacted as before | Chosen, so their stored bytes are equal |

**Certificates.** Nothing compared a stored inclusion with the replica's own header. Adding the check to replicas alone would have let one bad reply of the
aggregator stop all three, because the sequencer did not check it either. So the sequencer checks first. Old entries are applied without the check, as their releases did.

## Measurements

**On a cluster.** `7a1fb274` against `23d373f8`, release builds, 32 cores of an AMD EPYC, three alternating runs each. The three scenarios ran at once on
separate cores, and every check passed. Both commits hash in lanes. Figures are for one transfer, and CPU is that of all chains' replicas.

| Scenario | CPU before, µs | After | Written before, B | After | Stored, B |
|---|---|---|---|---|---|
| `one-source`, 90,000/s, `--seal-delay-ms 200` | 76.3, 63.2, 63.8 | 61.4, 53.3, 60.9 | 1,941, 1,890, 1,895 | 1,671, 1,669, 1,685 | |
| `highest-rate --scale 0.05`, 38,000/s, 300 ms | 92.5, 79.1, 77.6 | 72.7, 64.3, 73.1 | 1,942, 1,940, 1,937 | 1,771, 1,767, 1,764 | 1,105 to 1,004 |
| `peak --scale 0.1` | 1,077, 1,064, 1,034 | 1,135, 966, 1,166 | 14,127, 13,906, 13,875 | 13,584, 13,640, 14,018 | 2,552 both |

By the means, large epochs take 14 to 16% less CPU and 9 to 12% fewer writes. In `peak` the unchanged gateway moved as much as the chains, so that is noise.

**On one follower.** `examples/apply_cost.rs` applies the same epochs in both forms, with one flush. These are medians of three, of CPU time, on a
busy Intel Xeon. Only `chain-state` was fully optimized, so compare the columns with each other.

| Items in an epoch | Item | Old, µs | Rows, µs | Log, B | Archive, B |
|---|---|---|---|---|---|
| 8,000, archived alone | Withdrawal | 6.5 | 4.0 | 161 to 143 | 196 to 149 |
| | Credit | 2.6 | 2.0 | 84 to 64 | 74 to 64 |
| 200, archived alone | Withdrawal | 7.8 | 5.7 | 171 to 144 | 202 to 155 |
| | Credit | 2.8 | 2.7 | 79 to 67 | 81 to 71 |
| 200, in blocks | Withdrawal | 15.3 | 15.1 | 171 to 144 | 128 both |
| | Credit | 6.3 | 5.9 | 79 to 67 | 46 both |
| 10, in blocks | Withdrawal | 23.5 | 27.0 | 208 to 176 | 141 both |
| | Credit | 15.3 | 17.5 | 132 to 123 | 74 both |

**The costs.**

- An epoch of ten items takes a follower 20 to 35 µs more. It now checks certificates and parses tables, and still stages the old record.
- An epoch from 64 KiB on joins no block, where the limit was 256 KiB. At 200 withdrawals that saves 9.4 µs of each on each replica, and stores 21% more. For credits it is 3.2 µs and 54%.
  The study proposed 32 KiB. That moved the 100-withdrawal epochs of a sequencer test out of their blocks, so the limit was doubled. It was not tuned further.

## Distance to the floor

The floor is 6.2 µs and 670 bytes for all nodes, on the Xeon. The chains alone still take 53 to 73 µs on the EPYC, and the nodes write 1,670 to 1,770 bytes: about ten times, and
2.5 times. No profile was taken after this change, so the order below is that of the one before it.

| In the way | Evidence |
|---|---|
| Rows are written twice | 621 bytes to three logs, and 639 to three archives. Only the log as the archive removes one. |
| The sequencer's intake and execution still handle objects | An operation arrives as a `SignedOperation` with a vector, and becomes a row only when its epoch is sealed |
| Indexes and the LSM tree | 6.1 µs in the first profile, and unchanged |
| Buffers are not pooled | Each stage allocates a few vectors for an epoch |
| Blocks | They more than double the cost of the epochs that they hold |

## Independent test

A tester, which was a model, ran three hosts and three chains of release executables (`c33fe973` and `b6b4ceee`) against an exact ledger. It found no fault in the stored data.

| Run | Checked |
|---|---|
| Five histories of local transfers, mints and withdrawals with up to 300 outputs; amounts of up to 128 bits; 186 or 3,606 tokens; up to 20% invalid signatures in a batch | Each result; balances, which often returned to zero; and for five wallets a chain, their paged lists and histories |
| Four of them started on 0.3.0, and were killed under load and upgraded | Exports, histories, every third witness and sampled receipts kept their bytes. 0.3.0 reconciled the new exports, and the Python checker verified one chain's. |
| Kills, each host's chain replicas wiped in turn, and a recovery to a cut of either release | The same. After a recovery a witness with claims differs; three runs checked that only its end, the retirement proofs, does. |
| 0.3.0 started on the upgraded data | It refused, and changed no file of a replica |
| SeaweedFS, in two runs, and paused in one | Old receipts were equal, or `UNAVAILABLE` during the pause |
| An abandonment of nine epochs of both releases, twice | Only the operations that spent the forged credit were dropped, and the three archives were equal |
