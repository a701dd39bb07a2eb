# Second checker

`python-checker/` was written from `docs/protocol.md` alone and committed (a62cd6e) before it saw any
output of the Rust code. Keep it independent: change it from the specification, never from `crates/`.

## Clarifications made in `docs/protocol.md`

| Section | Edit | Basis |
|---|---|---|
| Merkle map | `key > split or mask` is now `key > (split or mask)`, bitwise | It could be read as a logical `or` |
| Registry | Checker keys are compared as bytes, and removed checkers count | `buttonwood audit` agrees on both |
| Registry | A first header's empty roots are spelled out for logs and maps | Devnet exports agree |

## Comparison with `buttonwood audit`

- Exports of three devnet chains (61 epochs) passed unchanged, with equal last header hashes. They hold
  `Create`, `Mint`, transfers, multi-output withdrawals and out-of-order manual claims.
- Of 618 exports with one flipped bit and a recomputed checksum, 7 had different verdicts, all from the
  first finding below. Constructed exports covered all ten registry changes.
- No checkpoint with a retired key was compared; only the Python unit tests cover that.

| Finding | Result |
|---|---|
| The audit accepts a genesis in which another chain's first header has a nonzero `timestamp_ms` or `previous_hash`, or a non-empty `exit_root`, `nullifier_root` or `exit_cursor_root` | The specification fixes these fields, and Python rejects such a genesis. Rust needs the check. |
| The audit accepts a repeated index in `ChainGenesis.tokens` | The specification is silent. Python rejected it, and now also lets the last item win. |
| Both accept a `ChainGenesis` with `issued > cap`, or with allocations above `issued` | The argument that no credit overflows assumes otherwise, so it trusts the genesis. |

## Since then

Rust now checks first headers. Both refuse repeated or unordered token indexes, `issued > cap`, and a
gap start or exit cursor above `2^64 - 1`. The specification says that the operator is trusted for the
allocations. [The differential test](fuzzing.md#differential-test) covers retired keys.
