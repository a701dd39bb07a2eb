# Merkle maps stored in pages

A model wrote and measured this.

## Problem

The store had a row for each node of a map, keyed by its hash. A change gives every node above it a new hash, so a chain that credits from
4,000 sources wrote hundreds of thousands of random rows in each flush. The applier holds the state meanwhile.

## Options

| Option | Result |
|---|---|
| A row for each node | A freeze of up to 244 ms in a run of 15 s |
| Flushing less often | Not tried: the pause and the replay after a crash would grow |
| A row for each subtree of up to 63 nodes, keyed by its root's hash | Chosen. A row of an earlier release is a page of one node, so nothing is migrated. |

Pages are cut from the leaves up, and hold only new nodes. No hash and no witness changes. The cost is that a map loads and evicts whole pages.

## Measurements

`stage_cost destination 10 2000000 100`, before and after at once on three busy cores each, one run. The later build also has the other
changes of [the stages](../chain/busy-chain-stages.md).

| | Before | After |
|---|---|---|
| Freezing the overlay, µs a credit | 0.165 | 0.029 |
| The longest freeze | 151 ms | 24 ms |
| Writing the tables, µs of CPU a credit | 0.43 | 0.28 |
| Stored bytes a credit | 149 | 144 |
