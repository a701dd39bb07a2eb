# The Merkle map in an arena

**Problem.** With 10,000 tokens, or hundreds of sources, an epoch changes thousands of map nodes on each replica and on the checker.

The benchmark reads and updates random keys, records the witness and computes the root. The checker's side also builds and hashes the pruned map. Variants alternated
in one process beside compilers, so only ratios count.

**A wrong guess: hashing.** Hashing the boxed nodes by level in 16 lanes ([`experiments/batched-map-hashing`](../../experiments/batched-map-hashing), for `1b073379`) was 3 to 13% *slower* on
the largest map. The lanes were 4% of its profile. The time went to cache misses: hashing or recording a branch read both children for their hashes, and the recording was a hash table with 128-byte entries.

**The arena.** Nodes are 128 bytes in one array, and hold their children's hashes. A recording is an array in which a subtree's slot travels with its link, so inserts and deletes need no look-up.
Changed nodes are hashed by depth in batches. Eviction copies the kept nodes to a new array, which also frees the memory of deleted ones.

| Keys; updates drawn | Replica before, ns an update | After | Checker before | After |
|---|---|---|---|---|
| 100; 3 | 2,089 | 1,880 | 3,695 | 3,362 |
| 300; 12 | 1,887 | 1,463 | 3,195 | 2,333 |
| 300; 30 | 1,450 | 1,030 | 2,443 | 1,563 |
| 300; 300 | 879 | 595 | 1,551 | 872 |
| 10,000; 3,000 | 5,151 | 2,454 | 7,203 | 3,183 |

Each is the median of 151 epochs, in one run. A prototype without inserts, deletes or a node store was 4.5 times as fast as the old map. Each operation here still descends from the root, and an update does so twice.
Sorted bulk updates would save that, and need a change to `protocol`.

**Equivalence.** A throwaway test ran 4,000 random histories of 12 epochs on the old and the new map. Answers, roots, recordings, replays on pruned copies with their errors, range copies, stored nodes in their order,
and merged recordings were equal. The repository's tests compare roots with the specification's formula.

Two things differ, and neither is encoded. A node that a recording creates counts as visited, so it survives one more eviction. Nothing is evicted during a recording.
