# Only the sequencer verifies a block

A model wrote and measured this.

**Problem.** Every replica built each [block of history](compact-history.md), decoded it and executed its epochs again, before it deleted the staged epochs. That was 218 µs of an epoch's 3,832 at `peak`, and
2.8% of all nodes' CPU in a profile of 8 chains. By that profile's symbols, about 60% of it is the verification. Applying also waited for the thread four certificates later, and left Raft's thread meanwhile.

| Option | CPU at `peak`, computed | Cost | |
|---|---|---|---|
| The archive takes the entries as they are | -6% | Half more storage until an offload, and a new form for every reader | Rejected |
| The sequencer proposes the block's bytes, as a migration does | -4% | 1.3 kB more written for a transfer, and as many zeros ahead of the logs | Rejected |
| **The sequencer proposes the hash of the verified block** | -2.3% | One small entry for each block. Followers still build it. | Chosen |
| Nobody verifies | -3.4% | A defect of the coder would destroy history | Rejected |

Only the chosen one was built. It ran together with [other changes](../replication/replica-loop.md), after which both followers took 11 to 23% less CPU. The machine was too noisy to resolve its share.

## Why it is safe

| Case | What happens |
|---|---|
| A follower builds other bytes | It stops before it deletes anything, and its next start copies a peer's state |
| A rewind has replaced the epochs, or later ones have joined their extent | The command names the hash of the staged epochs, and is a no-op on every replica |
| The block does not regenerate its epochs | The command has no block hash, and every replica archives them whole |
| The sequencer dies first | The epochs stay staged. Its successor starts with the oldest closed extent. |
| A log of 0.3.0 is replayed | Its commands compact as they did then, because a peer may already have flushed those offsets |

The sequencer's preparation is one background job at a time. If it falls behind, more epochs stay staged, and no epoch waits.

## What is left

Every replica still stages each small epoch's witness, because any may have to lead and build the block. A follower decodes and merges them once. Avoiding both needs the first option.

## Tests

120 random seeds of the simulation passed, 20 of them with a recovery. An independent tester, which was a model, ran three chains of real processes:

| Run | Result |
|---|---|
| Four runs with 101 kills of one or all replicas, and pauses, at 100 and 6,000 transfers/s | No violation, and equal archives on all replicas |
| Release 0.3.0 killed at heights 130 and 133, upgraded, and run to 275 | The same export, which reconciled |
| A recovery that rewound about 300 epochs across blocks, with kills | It reconciled, with equal archives |
