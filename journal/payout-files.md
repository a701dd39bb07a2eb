# Paying a file exactly once

## Problem

`transfer --file` must be safe to repeat after SIGKILL, from another machine, and after a spreadsheet has
saved or sorted the file. That rules out a local journal and a hash of the file's bytes. The only shared
record is the chain's rule that one transfer id of one sender executes once.

## Options

These were compared by reasoning; only the last was built.

| Transfer ids from | Why not |
|---|---|
| The payments' digest | An edited file gets new ids and pays every row again. |
| Each row's contents and occurrence | A corrected address or amount is paid twice, and next month's unchanged rows are skipped. It also needs one operation for each row. |
| A name and the batch index | An inserted row shifts a paid row into an unused index, unless every index is checked first, which races with operations in flight. |
| The file's name as the default name | A copy saved as `payouts (1).csv` pays twice. |
| Name and digest, with one marker operation for each | The two markers are not atomic. File A writes its digest marker and is killed, file B takes the name, and then A finds both of its markers. |
| A new operation that only records a hash | Unfunded keys could grow a chain's state, which they cannot today. |
| Name and digest, with guards | Chosen |

A guard is a transfer from the wallet to itself whose token and amount encode part of the digest.
The first one's id depends only on the name. The amount is at most the file's total, so a file with a total of `n`
base units needs `64 / log2(n)` guards, usually one to three. No row is sent before all guards have
receipts, so at most one set of payments ever passes under a name. Of two different files that race, one
wins. The cost is a few odd self-transfers in the wallet's
history.

The default name is a constant. No rule can tell an edited file from a new one, or next month's run from a
retry, so both stop with exit code 7 and ask for a name. The first version missed one case: a run with
`--name` is killed and repeated without it, which paid every row again as `default`. A wallet's first
named payout now executes one marker with a constant id, after which an unnamed payout cannot start.

A mistyped name still paid every row again. [defaults.md](defaults.md#a-mistyped-payout-name) has the fix.

## Amounts of unlisted tokens

Decimals arrive with the listing, after `token create`. If a plain number meant base units until then, a
mint script would issue a million times more on the day of the listing. A `--decimals` option would not be
recorded anywhere, and could differ from the later listing. So a plain number is refused for an unlisted
token, and `500base` means the same before and after.

## One command

`transfer` and `withdraw` differed only in whether the destination is the sender's chain, and a payout
file mixes both. They are now one command.

## Speed

Single runs of a development build against `devnet up` (3 chains), on a 32-core machine with a load
average of 35 to 65 from other work.

| File | Credits confirmed after all rows are sent | Confirmed meanwhile | Repeat of a paid file |
|---|---|---|---|
| 10 mixed rows | 0.36 s | 0.37 s | 0.11 s |
| 100,000 cross-chain rows | 9.2 s | 6.0 s | 3.6 s |
| 100,000 local rows | 10.1 s | 9.1 s | 13.1 s |
| 1,000,000 cross-chain rows | 81 s, 475 MiB | 65 s | Not run |

The default exit quota of 20,000/s, with its burst of 400,000, allows a million rows in 30 s at best. A
local row is an operation of its own, with a signature and, on a repeat, a look-up. A withdrawal carries
100 rows.
