# TypeScript SDK

## A complete deposit feed

`SubscribeCredits` covers only transfers from other chains. A wallet also receives local transfers, token
issues and genesis allocations, and an exchange that missed those would lose customers' money.

| Option | Outcome |
|---|---|
| `ListHistory` for each wallet | No proof, and one call for each wallet |
| Poll `ReadEpochs` alone | Provable, but it polls, and loads every witness |
| A new stream of operations | Least bytes, but a new call through gateway and sequencer for the same proof |
| `SubscribeCredits`, plus `ReadEpochs` for epochs whose `ledger_hash` is not the empty ledger's | Chosen. `claim_root` and `ledger_hash` prove both lists complete, with no change to the API. |

The cost is that an epoch with operations is fetched with its witness, which the feed decodes and drops. A
stream of operations would remove that if a busy chain's feed falls behind.

The example first appended to its journal and truncated an incomplete line at start. Two overlapping
processes, as in a careless restart, would then have written every deposit twice. Node.js has no `flock`, so
each line now has a fixed offset: a second process writes the same bytes, and nothing is ever truncated.

## Libraries

- `@zorsh/zorsh` accepts any byte as an option's tag, so a value would have several encodings. `micro-packed`
  refuses a flag above 1 and trailing bytes. Its struct type becomes `any` in nested fields of emitted
  declarations; ESLint found that in the test's consumer program, and `createStructCoder` retypes it.
- Web Crypto signs, because it keeps keys non-extractable and runs off the main thread. `@noble/curves`
  verifies, because the protocol needs ZIP-215.
- Browsers cannot open a bidirectional stream with `fetch`, so concurrent `submit` calls share `SubmitBatch`
  requests: at most 4 for each chain, of up to 1,000 operations.

## Verification time

Verifying was the slowest step of a large batch. On 10,000 receipts of one output, on a busy machine, three
passes took 279, 181 and 217 µs of CPU a receipt. A profile showed allocation, not SHA-256: V8 puts a typed
array above 64 bytes outside its heap, and a log node's input has 65. Three changes together gave 111, 41 and
57 µs: one reused buffer for hash inputs, reuse of the previous receipt's verified certificate when the bytes
are equal, and comparing payments as text before encoding them. They were not measured one by one.
