# Balances and the balance tree in memory

## Unflushed balances

**Problem.** Each replica inserted every changed balance into a B-tree of 96-byte entries, which a flush then wrote to the LSM tree. A switch that
dropped both had saved 4 to 5 µs a transfer over all replicas, which bounds any gain.

| Option | Result |
|---|---|
| Keep each entry's sorted balances as an array, and merge arrays of similar size | Chosen. Views share the arrays, scans stay in key order, and no stored byte changes. |
| A hash table of changed keys, flushed to files of its own | Not built. It needs its own snapshots, repair, parity and ordered scans, and would also remove the LSM tree's share. |

`examples/apply_cost.rs`, with both variants running at once on a busy Intel Xeon, and only `chain-state` fully optimized. Medians of seven, in µs of a follower's CPU for one item:

| Items in an epoch | Item | B-tree | Arrays |
|---|---|---|---|
| 8,000 | Withdrawal | 4.8 | 4.6 |
| | Credit | 2.7 | 2.3 |
| 200 | Withdrawal | 7.9 | 5.3 |
| | Credit | 4.3 | 2.4 |

The guess was that large epochs would gain most. They gain least, within the noise of these runs, probably because a large sorted batch walks the B-tree in order too.

**The cost.** A read searches several arrays instead of one tree. The sequencer's cache hides that from execution, but not from a client's read of a balance, which was not measured.

## The balance tree

**Problem.** With 10,000 tokens a network settled a third of its rate. Each flush evicted every node that its epochs had not visited, and reading them back took 9% of the CPU.

| Option | Result |
|---|---|
| Never evict it | Rejected. Any chain can issue tokens that the registry does not list, and 10,000 tokens would add 3 MB to each idle replica. |
| A limit of 16 nodes for each item since the last flush, up to 262,144 | Chosen. A chain without traffic keeps the old limit of 1,024. |

**This does not reach the goal of 70%.** It can save only those 9%, and no run has measured it. What remains:

- Each flush deletes and writes every changed node under its hash: up to 40,000 rows with random keys, for 10,000 tokens. A busy chain could store its unflushed nodes as one pruned map instead,
  and write rows only before it evicts. That needs a new table, and a way to export a map's unstored nodes.
- Every replica records the pruned state, because the archive needs it: 791 bytes of witness for a transfer, against 278. One pruned state for many epochs would remove that.
- An epoch holds at most 3,300 tokens, runs of claims and destinations together.
