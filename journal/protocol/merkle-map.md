# One Merkle map over `u128` keys, paged from the store

**Problem.** Three structures (nullifier gaps, balances, exit cursors) need get, successor, put and
delete, a pruned copy for the witness, and a restart time that does not grow with history. The design's
prototype held 245 MB of gaps in memory after 10 million claims with 25% unclaimed.

**Options.**

| Question | Considered | Chosen, and why |
|---|---|---|
| Key type | Byte strings; hashed 256-bit keys; `u128` | `u128`. Every key fits (kind, chain, 64 bits), a branch is one xor and one compare, and successor needs unhashed keys anyway. |
| Branch label | Bit index and prefix as two fields | One `split` value, the smallest key of the right child. A branch commits to its whole prefix, so a delete does not have to open the sibling, and a put stops at the first node that does not cover the key. |
| Making the pruned copy | A persistent trie with `Arc` nodes, keeping the old root; a dry run before the real one | Record each clean node the first time it is visited. One pass, no copy-on-write, and the checker runs the same recording to refuse unused nodes. |
| Persistence | Store the entries and rebuild at start; store nodes by path | Store nodes by hash and load them on demand. A node that is not in memory is the same thing as a pruned node, so a replica and a checker differ only in their `NodeSource`. The three maps use disjoint key kinds, so they share one table without reference counts. |

These were decided by reasoning, not by building both sides.

**`range_start` is not in a withdrawal's encoding.** The checker derives it from the cursor map. A source
that lies about it gets a header that no checker attests, and the witness is 8 bytes an exit smaller.

**Claims are grouped by checkpoint, with one multiproof over the source headers.** Separate paths would
cost about 220 bytes for each source. Merging needs no hashing: every node of a union's multiproof is in
one of the separate paths.

**A withdrawal's identity leaves out `valid_until_ms`.** The first idea was to hash the whole signed
operation. Then a user who repeats an interrupted command, which derives a new expiry, would get a
conflict instead of the receipt.
