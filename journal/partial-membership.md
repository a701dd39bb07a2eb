# What a node knows about the other chains

## Problem

In 0.3.0 every process held the genesis, the registry and every node's record: about 1.4 kB for each chain, twice during its start. That is 66 GB for 4,000 chains. Each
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
