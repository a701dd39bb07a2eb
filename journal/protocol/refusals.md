# Making a final error final

## Problem

A gateway resends a call whose connection is slow. The second copy got `INSUFFICIENT_BALANCE`, the user funded the wallet
and paid again, and then the first copy executed. Release 0.1.0 had guarded only against the SDK's own retries, by
reporting a refusal after an unanswered attempt as `UNAVAILABLE` ([defaults](../product/defaults.md#unrecorded-refusals)). That was
the wrong layer: any proxy, gateway or observer can resend signed bytes, so only the chain can make a refusal last.
The guard is deleted.

## Where the records are read

| Option | Cost | |
|---|---|---|
| Put refused operations in the epoch | Changes the witness and exports, and lets unfunded keys grow the archive for ever | No |
| Look each operation up in a table | A second LSM look-up for every operation, once anyone has caused one refusal. Expiry needs a second table, and the budgets replicated counters. | No |
| A table that only a new sequencer reads, into memory | One hash look-up. The entry lists the records to add and to delete, so followers keep nothing in memory. A new sequencer loads up to 600,000 rows. | Chosen |

Only the last was built, so the others' costs are estimates. A record has no height. An extra record only refuses a signing
that would have been refused, so abandoning epochs leaves the table alone, and a backup copies all of it. Copying "up to a height" would be wrong:
a later refusal of an id overwrites the earlier one.

## Budgets

A rate limit does not bound records that live for ever. A client may instead hold one record for every four that are free, in each of two
pools. One client gets 100,000 short-lived records, the next 80,000, and so on. A full pool costs honest users only finality:
they get `OVERLOADED` with the cause, and `EXPIRED` later. Owners are not stored, so after a failover each client starts anew against what is still free.

## The other final errors

Listing every final error found seven that were not about the ledger:

| Error | Could execute later because | Now |
|---|---|---|
| An unknown destination, checked before the signature and the transfer id | The registry grows | Checked in the draft, and recorded |
| More outputs than the quota's burst | The operator raises the quota | Recorded |
| `WRONG_CHAIN` from another chain's replica | A gateway accepts the same bytes | Retriable |
| `UNKNOWN_CHAIN`, and `NOT_FOUND` for a chain that runs other software | The chain is admitted, or has its own API | Retriable |
| The TypeScript SDK gave a whole request's error to each operation in it | The next request succeeds | Retriable |
| An SDK's own `REFUSED_BY_POLICY`, when it signs an id again after an unknown outcome | The earlier signing is in flight | Retriable until that expires |
| A signed policy update that skips a version | Its turn comes | Retriable |

A new retriable code would have broken programs that switch servers on `WRONG_CHAIN`, so those errors keep their codes and
only the `retriable` field changes.

## Strictly later times

An SDK's time estimate can step back when it reads a checkpoint again. One counter for all signings, raised by a millisecond each, would
run ahead of the clock above 1,000 signings a second. Each SDK instead keeps the last time of each id, for at least its last 32,768 signings.
A new process needs no memory: it reads a checkpoint that is at least as late as the one that certified the refusal.
