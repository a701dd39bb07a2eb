# What a node knows about the other chains

## Problem

In 0.3.0 every process held the genesis, the registry and every node's record: 2.3 KiB for each chain. Each
pull of the membership scanned all records at both ends, and a rotation of the operator's key sent all records to all nodes, which verified them on Raft's thread.

## Design

| Part | A chain replica now has | Bytes for each other chain |
|---|---|---|
| Records | Those of its group, the hub and the operator: its `RecordScope` | 0 |
| Genesis | An open file. It is read and hashed for `GetNetworkInfo`, `GetTlsCertificate` and a forked registry. | 0 |
| Registry's chains | Key, quota and flags, and only its own first header | 48 |
| Token listings | One vector and two sorted indexes, in place of three maps | About 100 for each token |

Both ends derive the scope from the authenticated node id, so no message changed, and a member cannot ask for more. Node ids sort by role, so
ranges of the existing map give the hub or one group, and no second index was needed.

A listing or an admission revokes nothing, so the operator sends it only to the hub and that chain. The other sequencers fetch it when a certificate names its version.
Every other change still goes to every node, and all pushes start within 2 s. Updates with many signatures are verified on a blocking thread, one update at a time.

## What had to stay safe

- **A replica cannot see that another chain's replica was replaced.** No service connects two chains, and the endpoint now refuses such a peer whatever the service allows.
- **A replica's silence about another chain's record means nothing.** `replace-host` skipped its margin of incarnations once any node had answered. With the hub down, a replica of
  another chain would have counted as confirming a record that it no longer holds. Each record now needs an answer from a node whose scope has it.
- **The scan for damage** divides a host's rate by its replicas, which it counted in the directory. The loader now counts the records that it skips. That count is of the process's start.

## Options that were not built

| Option | Why not |
|---|---|
| Map `genesis.bin` in every process, and read the registry from the mapping | It saves the last 48 bytes a chain. But operators copy bundles over running nodes, and a copy in place would change verified keys under the process, or end it with SIGBUS. |
| A version number for records, in place of the 64 checksums | Records are valid without the aggregator, so nothing orders them. The checksums of a scope cost microseconds. |
| Scopes for relayers and checkers | They must refuse every replaced replica. There are few of them. |

## Measurement

One replica, started alone from a deployment with a token for each chain and 17 hub nodes, 22 s after its start. Both builds ran at once, once. The new one was
a debug build, whose stack and code add a constant 0.44 MiB, so compare the slopes.

| Chains | 10 | 250 | 500 | 1,000 | 4,000 | For each chain |
|---|---|---|---|---|---|---|
| 0.3.0: anonymous PSS, KiB | 820 | 1,368 | 1,980 | 3,076 | 9,848 | 2.26 KiB |
| Now | 1,264 | 1,304 | 1,340 | 1,400 | 1,876 | 0.15 KiB |
| 0.3.0: CPU of the start, ms | 21 | 23 | 32 | 41 | 89 | 17 µs |
| Now | 67 | 52 | 50 | 65 | 51 | Below the noise |

At 4,000 chains, that part of the 12,000 replicas' memory falls from 103 GiB to 7. Two thirds of the rest are the listings of 4,000 tokens.

## Independent test

A model that did not write this ran each case once on real processes, and found no defect:

- Eleven `replace-host` commands in an outdated copy were all refused. With only two replicas of one chain answering, the replacement caught up on all four of its chains.
- Two rotations of the operator's key, with a host down and sequencers being killed. The returning replicas then formed quorums.
- Sequencers were killed right after `list-token` and `admit-chain`, and the next transfers succeeded within a second.
- Five crashes beside a dead peer skipped the gate. A rolled-back disk stayed behind it, also after two more crashes.
- 240 calls after 35 s of idleness, and the command line of 0.3.0 on each replica's port.
