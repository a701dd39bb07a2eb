# Hashes and signatures in batches

**Problem.** In large epochs a transfer costs the nodes 46 µs. Its 79 SHA-256 compressions and its signature are a quarter of that, and three quarters of the 6.2 µs floor.

All times are from an Intel Xeon with AVX-512 IFMA, beside compilers. Variants alternated in one process, so ratios count and absolute times drift by a factor of two.

## SHA-256

Almost all inputs have one or two blocks, and are independent: leaves, and the nodes of one level. `cargo run --release -p buttonwood-sha2-lanes --example measure_hashes` prints the times.

| ns for a 65-byte node, 4,096 at once | Median | Third best of 401 | |
|---|---|---|---|
| `sha2`, with SHA instructions | 159 | 137 | Other processors, and fewer than 8 inputs |
| Two interleaved streams of those instructions | 157 | 129 | Dropped: [`experiments/interleaved-sha`](../../experiments/interleaved-sha), for `1b073379` |
| `tape-sha256` 0.2.2, in 16 lanes | 116 | 86 | Slower, and about 4,600 lines |
| **16 lanes, on inputs that are padded in place** | **79** | **50** | Adopted |

`hashtree-rs` was not measured: it is made for 64-byte inputs. Interleaving was expected to help processors without AVX-512, and gained 1 to 6% here. AMD was not measured,
and the patch is the start for that. **So such processors gain nothing from this change.**

| ns for a leaf, two runs | Before | After |
|---|---|---|
| Building a log of 4,096 | 168, 251 | 96, 116 |
| The root from a proof of 1,000 adjacent leaves | 172, 213 | 103, 129 |
| The same for 100 | 218, 321 | 248, 313 |

A proof uses the lanes only within complete subtrees of at least 16 leaves. Folding many small proofs together, level by level, would save about 0.6 µs for each bundle by the first table.
A bundle costs 53 µs, so that was not built. The hash of an epoch's authorizations is one long input, and stays serial.

## Signatures

The equation, the check for keys of small order, and the rule that only `ed25519-zebra` rejects are unchanged. The audit and the checker use only that library.

| Change | Saves |
|---|---|
| SHA-512 of the challenges in 8 lanes | 141 instead of 1,077 ns in one run of `measure_hashes` |
| Products are summed in 704 bits, and reduced once for each key | Two or three modular multiplications for each signature |
| Two decompressions are interleaved | Waiting between 250 dependent squarings |
| Buckets take affine points | One of eight field multiplications |

The last three were not timed apart.

| µs for a signature, the median and in brackets the best | Before | After |
|---|---|---|
| Batches of 3 | 26.3 (22.4) | 25.2 (21.6) |
| 30 | 9.7 (8.4) | 7.9 (7.2) |
| 256 | 8.0 (6.9) | 5.9 (5.2) |
| 2,048 | 6.5 (5.7) | 4.8 (3.7) |
| 2,048, with keys by Zipf's law | 6.0 (3.9) | 3.7 (2.4) |

Replacing the multiplication by 19 (`vpmullq`) with additions and a rotation gained nothing.

The aggregator now uses these batches. At `peak` a batch has about 30 signatures, and [the library](signatures.md) takes 20 µs or more for each. Its gain on a cluster was not measured:
the clusters that fitted two cores had batches of two to four.

## Tests

NIST's short messages and `sha2` check every backend, as does the fuzz target `hashes`. The 196 ZIP-215 vectors, `ed25519-zebra` and the fuzz target `signatures` check the verifier.
