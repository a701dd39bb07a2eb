# Running 900 processes on one machine, and auditing them

All figures are from a shared 32-core VM that other builds and clusters kept at a load average of 80 to
250, so the times are upper bounds. Release builds without LTO.

## Allocator

The memory budget for 300 chains is 20 GiB, so what an idle process holds is multiplied by 912.
Measured 6 s after a 300-chain network with 2 million allocations became ready, without traffic,
alternating the two builds:

| Allocator | Anonymous RSS, all nodes | Total RSS (counts shared code once a process) |
|---|---|---|
| System (glibc) | 3,344, 3,320 and 3,307 MiB | 13,057, 13,030 and 13,018 MiB |
| mimalloc (crate 0.1.52, default options) | 10,960, 11,333 and 11,539 MiB | 20,736, 21,091 and 21,301 MiB |

The nodes kept the system allocator. [Memory](../measurements/memory.md#other-allocators) has later comparisons under load.

## Start-up

In the three runs with the system allocator, generating the network took 0.8 to 1.2 s, with an fsync of
every file. From the first spawn until every chain had a sequencer and a certified epoch took 13.3, 8.2
and 9.3 s. The nodes had 1,600 to 1,900 threads in all, and the supervising process 43 file descriptors.

A node verifies only its own record in the records file; the TLS handshake verifies each peer's. It reads
only the first bytes of its chain's genesis file unless its data directory is empty.

## No orphans

| Option | Why it is not enough alone |
|---|---|
| Kill the children on drop or on a signal | A supervisor that gets SIGKILL runs no code |
| The node exits when a pipe on its standard input closes | A node under SIGSTOP never reads it |
| Linux's parent-death signal | Linux only; it fires when the spawning *thread* ends; and the parent may die before the node asks for it |

The cluster uses all three. The nodes share one pipe, and one long-lived thread spawns them. The devnet
test kills the supervisor while a node is stopped.

## Ports

Asking the kernel for a free port gives one from the range of outgoing connections, and a killed node's
port could be taken before it restarts. Ports therefore come from outside that range, in blocks of 64. A UDP
socket on a block's first port reserves it: unlike a lock file it needs no shared directory or cleanup.

The first version assumed Linux's default range, which starts at 32768. On a machine whose
`ip_local_port_range` was 16384 to 32767, nodes of the end-to-end tests exited with "Address already in
use" in the first run. The allocator now reads the range, and takes blocks inside it only when no other
is left.

## Audit

Witnesses, certificates and signatures are checked in parallel, and only the ledger replay is sequential.
To compare wallets with the balance tree, the audit keeps each token's sum and a tree of its own, updates
the tokens that an epoch changed, and compares roots. That costs nothing for untouched tokens or wallets.

A two-chain network certified 200,000 singly signed withdrawals in 5.2 s (one run). Auditing them:

| Chain | Export size | Offline, three runs | From the running network, one run |
|---|---|---|---|
| Source: 200,000 signatures | 52.9 MB | 495, 376 and 352 ms | 768 ms |
| Destination: 200,000 claims | 19.5 MB | 107, 90 and 87 ms | 123 ms |

The set of used transfer ids is in memory, so an audit's memory grows with the chain's operations.
