# Freezing the formats

Before the first release only the transport frame and the Raft log record had golden bytes. Borsh encodes by
position, so swapping two enum variants, or two fields of one type, compiles, passes every round-trip test and
misreads stored data.

| Option | Result |
|---|---|
| Hand-written samples | Hundreds are needed, and most of the types are private to their crates. Not built. |
| `BorshSchema` | Needs a derive on every type, and a test inside each crate with private types. Not built. |
| Generated samples, decoded and encoded again | Cheap, since the fuzzer's generator exists. It cannot see two swapped fields of one type, and does not reach every variant. Kept for the Borsh library and the hand-written encoders. |
| A schema extracted from the source with `syn` | Covers private types and every variant, with no product code. It also fails on a rename, which a one-line edit of the fixture resolves. Chosen. |
| A real network's files | The only check of keys, checksums, hashes, signatures and `lsm-tree`'s files. Chosen. |

The schema is a set of lines that must stay a subset of the current ones, so additions need no new fixture.

## The archived network

- Node records are signed and hold ports. The test moves each node to free ports with a replacement record, as an
  operator would, and keeps its data.
- Checkpoint time resumes from the stored time and slews by at most 1%, and clients take expiry times from it. So
  the date of the test does not matter.
- 17,000 exits fill one batch of each wallet index, which would otherwise never be written.
- A wrong guess: that a repeated operation gets a byte-identical receipt. After a rotation of the aggregator's key
  the receipt also has a retirement proof, so the compared receipts are recorded after the rotation.

- For 0.2.0 the network also has 160 small epochs on each chain, since a block of history holds at most 128, a stored refusal that
  the wallet could pay after the upgrade, and a backup of the whole network. It has no object store or controller: only `schema.txt` covers their types.
  Inverting the block coder's flags in both directions, which no round trip notices, failed `released_data_directories_open_whole_and_keep_settling`.

## Found

An encrypted key of a newer version was reported as malformed, and was not protected from being replaced by an
output file. Both are fixed.

## The review for 0.4.0

Between 0.3.0 and 0.4.0, 17 commits edited the frozen files. Each line and sample that had changed was traced to its use in the release.

| Change | Finding | Done |
|---|---|---|
| About 60 lines, and the samples of the old delivery, errors and history requests | Messages between nodes, whose version 0.4.0 raises | Left out |
| The lines of `Attestation`, `EpochTransfers`, `Genesis`, `Operation`, `Output`, `Payment` and `Witness` | Stored or public. They were dropped when their encoders became hand-written. A round trip of a sample passes with two fields swapped, and `EpochTransfers` had no sample. | Restored. `released_layouts.rs` keeps the derived structs, and compares them with the encoders field by field. |
| The first byte of 108 witness samples | The generator had drawn versions from 2 to 15, which every release refused and none stored. No other byte changed. | Left. New samples have only versions that their release accepts. |
| `Stage::Settled`, from index 5 to 6 | A bug. On a `history.bin` of 0.3.0 with 1,206 transfers, `check-history` reported 96 violations, because it read `Settled` as `Returned`. | The index is restored, and the order of stages is written by hand |
| `EXPORT_VERSION`, `WITNESS_VERSION` and both `FORMAT_VERSION`s | Now ranges. The archived networks hold the old values. | Left out |

The schema missed the log archive's `MAGIC` and the bits that announce returns, because it selects constants by the ends of their names.

The archived network of 0.4.0 also uses each feature of protocol version 2, once in the tables and once only in the logs. A second archive has an object store's
contents, from which the test recovers the network without any disk.
