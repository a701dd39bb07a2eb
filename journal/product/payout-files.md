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

## A repeat of a payout that never paid

The payouts of one set of rows form a list, and each position in it has one holder. `--repeat-of mar` checked only
that `mar` had name guards. If `mar` was killed before its digest guards, `apr` became the second of a list that had no
first, and the mistyped `arp` took the first position and paid again. A name that had lost a race could start a branch in
the same way.

| Option | Result |
|---|---|
| Refuse a predecessor that has paid no row | Safe, but the obvious next try, a new name without `--repeat-of`, takes `mar`'s position |
| Complete the predecessor's guards for the first position | Enough for a first payout. A later one's own predecessor is not known. |
| Both: complete them if that position is free or its own, and otherwise require a paid row | Chosen. It also closes the open position of a list that release 0.1.0 left, at that list's next repeat. |

## A quota below one batch

The batch size is part of the digest, so a size that follows the quota would change every id when the quota changes.
Fixed sub-batches under new ids could race with a run that pays the whole batch. Instead the operation under the batch's
own id pays any prefix of its rows, and the next id derives from the offset at which that ended. Runs that choose different
sizes conflict in one id, and the loser continues after what executed. Release 0.1.0 sees a conflict and stops.

## Reading without guessing

`1,250.50` under `amount,invoice` has as many cells as the header. Refusing only files with short rows misses a file of one
row. Refusing every two adjacent numbers refuses each export with numeric invoices, and `amount,destination,recipient`.
The reader joins the two cells, parses the row again, and refuses it if that reading is valid too. One exception remains:
in a file without short rows, four or more digits after the comma are a reference number, not a fraction.

A time was read as the one listed token with the same number of minutes, so `1:15` paid `0:75`. It now stands only for its own
hours and minutes, and another listed token with that time makes it ambiguous.

The same review found `1.234 567` read as 1,234,567, `--token` overriding a column named `currency`, a quote in the header
swallowing the first row, the last of two spellings of a topology key winning, and `10.0.0.010` passing as a host name.

Of 149 variants of a payout, an allocation and a topology file, as spreadsheets and editors save them, none is misread.
Scientific notation stays refused, although it is sometimes exact: the text does not show whether digits were dropped.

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

## Confirming a million rows

A look-up used `GetTransferStatus`, which asks the destination about each output. So one destination that was down stopped a resumed
payout, and a rerun of a million rows made a million calls, took 142 s and slowed other clients.

| Option | Why not |
|---|---|
| A marker for a finished payout | The results file needs each row's position and height, and older payouts have no marker |
| The sender's history | No proof covers it, and it holds everything else that the wallet has sent |
| A batch of single receipts | About 500 bytes and one archive read for each row |
| The source's receipt for a withdrawal, and one multiproof an epoch for local rows and credits | Chosen |

A rerun of 6,000 rows made 3,035 requests, and now makes under 300. With a release build on a devnet, on a 32-core machine with a load
average of 40 to 65, a million cross-chain rows take 12 and 13 s, and a million local ones 13 and 15 s. About 5 s of that are reading the file
and writing the results. Another `transfer` command took a median of 243 to 247 ms meanwhile, and 245 ms alone.

Paying a million local rows then left 4,820 of the first 10,000 with a timeout, although the gateway answered everything else. The first
guess was a stalled stream. In fact the futures were never advanced: Tokio lets a task complete 128 channel operations a poll, and wakes the
deferred futures in reverse order, so those in the middle of 10,000 never came first. The submissions now run without that budget.
