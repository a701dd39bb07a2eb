# Fuzzing and differential testing

## Problem

Every decoder reads bytes that a client, a lying chain or a damaged disk controls. Input must cause
neither a panic nor an allocation out of proportion. Hashes, signatures and checksums stop nearly every
random mutation before the rule behind them.

## Choices

- **One function for each target, two drivers.** `cargo test` runs 3,000 seeded mutations of each of 16
  targets (12 s on a loaded machine). `fuzz/run` runs the same functions under libFuzzer from one
  binary. It passes the coverage flags itself, so `cargo-fuzz` is not needed.
- **A counting allocator** bounds the peak at 1.25 MiB plus 256 bytes for each input byte. Borsh
  reserves up to 1 MiB for a byte string. Three targets have a larger constant: the export reader reserves
  8 MiB for a frame, `lsm-tree` a table of contents of up to 100,000 entries, and JSON is bounded by a
  count of objects.
- **Seeds from the decoder.** Decoding any Borsh type from a reader of small numbers yields valid
  encodings, so a new message needs no seed.
- **Repair after mutation.** `consistent-witness` recomputes roots and signs checkpoints again,
  `raft-log` recomputes checksums, and `registry` signs each change.
- **Oracles beyond "no panic".** A valid proof names only real exits, a value has one encoding, and a
  damaged store returns what was stored or stops. The last kind found the worst bug.

## Findings

All were fixed. The seeded mutations found the first three. Reading the code or trying one input by hand
found the others.

| Input | Effect | Fix |
|---|---|---|
| One flipped bit in `lsm-tree`'s version file | The store opened and **returned an overwritten value**. Other bits caused a panic in the library. It writes the file's checksum but never verifies it. | The store verifies it before it opens the tree |
| A damaged record of a peer in `node-records.bin` | Trusted, because a node verifies only its own record's signature | The file ends with a CRC-32 |
| A log record with a valid checksum and an impossible index | Recovery panicked | The record counts as damaged |
| A peer's probe with the record of a node outside the group | A panic, or the wrong replica fenced | The record is ignored |
| A 4 MiB JSON request of `{},{},...` | A peak of **2.1 GB** while decoding, from any client. libFuzzer missed it in 5.3 million executions. | The server refuses more than 65,536 objects and arrays before it decodes |
| A genesis that lists a token of no chain | Accepted, although the specification and Python refuse it | Refused |
| An empty trace file | Read as a table without rows, so a run had no faults and passed | Refused |

A wrong guess: the first allocation failure of `data-directory` looked like a backtrace being printed
for an allowed panic. It stayed without the backtrace, and was the table of contents above.

## Coverage-guided run

After the fixes to the first three findings, each target ran for 225 s, six at a time on a loaded machine: 49.3 million executions,
with no finding. Edges are libFuzzer's `cov`, and include libraries.

| Target | Executions | Edges | Target | Executions | Edges |
|---|---|---|---|---|---|
| `witness` | 3,789,233 | 2,433 | `api-json` | 5,340,072 | 9,987 |
| `consistent-witness` | 2,821,928 | 2,519 | `raft-log` | 3,961,629 | 1,171 |
| `receipts` | 4,378,198 | 2,709 | `snapshot` | 3,470,875 | 1,667 |
| `registry` | 3,057,721 | 1,473 | `data-directory` | 368,321 | 3,112 |
| `node-messages` | 3,471,658 | 6,607 | `node-files` | 586,064 | 2,145 |
| `handshake` | 4,924,518 | 801 | `node-configuration` | 2,024,604 | 4,356 |
| `frames` | 883,963 | 156 | `text` | 3,409,314 | 632 |
| `api-protobuf` | 6,118,050 | 7,406 | `export` | 669,630 | 4,180 |

Not covered:

- TLS, HTTP and the RPC framing, which are libraries, and protobuf's borrowed views.
- The handlers behind a decoded message. A Raft peer is trusted: a well-formed but impossible append or
  snapshot can still stop a replica.
- Chain and aggregator commands and stored values. They come from checksummed data, and a malformed one
  stops the process.
- Inputs above 64 KiB, apart from three written by hand: the JSON request above, 4 MiB of empty protobuf
  operations (peak 67 MB), and a 47 MiB witness of empty retirement proofs (peak 802 MB, including the
  target's second encoding). The decoder now refuses more than 1,024 of them.

## The targets of 0.4.0

On `a53b9efc`, each for 150 s, two at a time on three shared cores with AVX2, AVX-512 and IFMA. The first two targets compare every supported backend with a library.

| Target | Executions | Edges | Target | Executions | Edges |
|---|---|---|---|---|---|
| `signatures` | 52,664 | 1,540 | `row-entry` | 2,926,063 | 3,002 |
| `hashes` | 169,807 | 497 | `raft-log`, with its envelopes | 3,158,531 | 1,751 |
| `packed-operations` | 2,028,303 | 763 | `log-archive` | 4,171,200 | 2,846 |
| `packed-results` | 3,704,307 | 1,720 | `api-keys` | 1,940,715 | 690 |

None failed. `node-messages` stopped at a reply of 172 bytes that took 1.32 MiB: a truncated string inside nested lists, each of which reserves its bounded capacity first.
That is a constant, so the target's constant is now 2 MiB. `signatures` is slow, and reached inputs of only 589 bytes. The later decoders of refunds and wallet keys have had only the seeded mutations.

## Differential test

The Python checker and the Rust code agree on about 9,300 verdicts a run, of which about 2,150 are valid:
a real cluster's epochs, 2,000 byte mutations, 6,000 field mutations with recomputed roots, and mutated
geneses and registry entries. Half of the witnesses are checked after a rotation of the aggregator's
key. The test requires 24 distinct refusals to occur, so it is known to reach those rules.

A broken rule often leaves map nodes unused too, which would make both sides say "invalid" even if one
lacked the rule. Python checks unused nodes last, so the test requires Rust to name the same cause.

Five changes to a copy of the Python checker each failed the test: no zero-amount rule, no
double-claim rule, a truncated cursor, `>=` for the supply cap, and no own-chain rule.

## Files as other tools save them

29 variants of a `node.toml` and 167 of a trace's files showed one misread, the empty file above. CSV
with semicolons, tabs or bare carriage returns is refused, and the error now shows the header that was
found.
