# Wallet signatures in eight lanes

## Problem

Signatures took 18 of a busy sequencer's 37 µs for an exit. Most of `ed25519-zebra`'s batch time is the square root that
decompresses each point, which it computes one at a time. One invalid signature made its whole chunk verify singly.

## Options

| Option | Result |
|---|---|
| `curve25519-dalek`'s AVX-512 backend | Already in use. It spreads one point over four lanes, and does not vectorize decompression. |
| A cache of decompressed keys | 10 µs instead of 15 in a prototype, and memory for each wallet |
| `ed25519-simd` 0.1.0 | It does not compile without AVX-512, so the executable would run on no other processor |
| A crate of our own, chosen at run time | Chosen |

The crate only confirms batches. A failed batch is split into eight, down to single signatures, which the library decides. So
a defect that refuses a valid batch costs only time, and the audit, which uses only the library, would find one that accepts.

## Small batches

The prototype used only Pippenger's buckets, whose 1,024 fixed additions cost more than a typical epoch's signatures. Straus's
method with one point in each lane leaves lanes idle, and needs 160 masked loads to select a table entry. With one *digit* in
each lane, a point's table is a single set of vectors, selection is 20 permutations, and both methods share their last step.

Microseconds a signature, as medians of 101 alternating rounds of `cargo run --release -p buttonwood-ed25519-ifma --example
measure_batches`. The machine, a 32-core AMD EPYC, had a load average of 50, which makes both columns about 1.5 times slower.

| Batch | 1 | 2 | 3 | 5 | 10 | 20 | 50 | 200 | 1,024 |
|---|---|---|---|---|---|---|---|---|---|
| `ed25519-zebra` | 45 | 35 | 32 | 30 | 28 | 29 | 30 | 24 | 23 |
| Eight lanes | 66 | 36 | 26 | 19 | 13 | 11 | 8.9 | 8.2 | 6.6 |

Two more runs gave 19.5 against 5.6, and 24 against 7.6, at 1,024. Batches of one and two stay with the library. Their cost is
252 doublings in a row, which lanes cannot shorten. Tables are used up to 224 signatures.

The first version took 10 µs at 1,024. It multiplied by 19 with shifts, which LLVM turned back into an emulated 64-bit multiplication,
and kept low and high halves in separate sums. Enabling AVX-512DQ and using one sum gave 6.6; the two were timed together.

The gain is 3.2 to 3.5 times, where the prototype reported 4 to 5. In a profile, about a third of the remaining time is SHA-512 and scalar
arithmetic. Both stay with their libraries, to keep the new code small.

## Invalid signatures

Splitting alone is not enough: with 1% invalid, nearly every part of 128 fails too. So a client that has sent an invalid signature
gets batches of its own, until 100 of them were valid. Microseconds a signature in batches of 1,024 from 64 clients, in two runs of
the `protocol` crate's example `measure_invalid_signatures`:

| Traffic | One batch in the library, then singly | Now |
|---|---|---|
| All valid | 18.4, 27.7 | 5.5, 8.7 |
| 1% invalid, from three clients that send nothing else | 52, 77 | 6.1, 9.3 |
| 1% invalid, among the valid signatures of three clients | 52, 77 | 8.2, 11.5 |

The last row pays for finding the valid signatures of those three. Verifying one signature in each lane would cost an estimated
quarter of that. It was not built: a sequencer refuses such a client after 10,000 invalid operations anyway.

## Checks

- The 196 small-order vectors of ZIP-215, every `y` from `p` on with both sign bits, torsion in keys and nonces, scalars that are not
  canonical, and each flipped bit give the library's result. Field operations are compared with big integers at the limbs' bounds.
- The fuzz target `signatures` ran 506,260 inputs under libFuzzer with no disagreement.
- A model that did not write the code reviewed it line by line: the bounds of limbs and columns, the canonical form, roots and signs,
  the digits' bias, the padding lanes and the `unsafe` blocks. It found no defect.

## Without AVX-512

On hosts without IFMA, signatures were half of a busy source's profile. The curve's code is now generic over its field, and a second field runs in
eight lanes of AVX2. The same tests compare both with big integers and with the library. The fuzzer's run and the review above predate it.

| µs a signature in a batch of 1,024, on a busy machine | Range of the runs |
|---|---|
| `ed25519-zebra` with its AVX2 backend | 21.5 to 24.5 |
| Eight lanes of AVX2 | 10.8 to 13.5 |
| Eight lanes of AVX-512 | 3.2 to 3.8 |

AVX2 breaks even between 20 and 50 signatures, so batches under 32 stay with the library. Squaring between two buffers gained nothing.
