# Payouts on records

[The behaviour](../../docs/wallets.md#running-it-again). A model wrote and tested it.

## Problem

A payout kept its name, its part size and its expiry in the amounts of self-transfers. Nothing tied a row to them, so:

- A row could execute after a recovery had voided its markers. Another name could then pay the same rows, and two runs could divide a batch differently (L30).
- A row could be signed without a record of its expiry, and a dry run then called it `unpaid` (A4).
- A payout without an invoice marker could not be told from one of an earlier release (F3).
- The markers showed in histories and deposit feeds as payments (F4).

## Design

One record for each name holds the digest of the rows, the hash of the invoices, the part size and the latest expiry. Its run id is a hash of the first three, and every row is guarded by it.

| Claim | Why |
|---|---|
| A row executes only if its payout's start has | Without the record, its guard fails. That holds after a recovery too. |
| No row is in two operations | A part's transfer id follows from its rows. Only parts of the record's size pass the guard. The size only shrinks, and only after the recorded expiry, once a look-up has seen every larger part that executed. |
| `unpaid` is true | A run raises the record's expiry before it signs a row with that time. A recovery can void the raise, so rows are `unknown` for 6 minutes after the aggregator's key changes. |
| One name pays the same rows, unless it repeats the latest | A second record, keyed by the digest, names the latest payout. It changes in the operation that sets the part size. |
| A payout on markers and one on records exclude each other | The two operations of a start use the transfer ids of the first name marker and the first digest marker. Rows without references also have the same ids in both forms. |

A tester ran a paid file again with `--ignore-column reference` under a new name, and its rows counted as new. The first fix asked for `--repeat-of` in that case. But rows with and
without references each kept their own latest payout, so a repeat that was run again in that way still paid twice.

Now all payouts whose rows differ only in references have positions in one list, and a third record holds the last. A payout must name the latest one whose references are equal to its own, or
of which either has none. Only new references may name a later one. Every start changes the third record, so concurrent starts are ordered.

A row that was signed on markers has no guard. So on a chain that once had version 1, no payout starts on records for 6 minutes after the aggregator's key changes.

## Options

Only the chosen ones were built.

| Option | Result |
|---|---|
| A random run id, which each run takes over | Rejected. Concurrent runs would keep failing each other, and a run would need a write before it could resume. A recovery can also bring back an earlier run id, with its signings. |
| A run id derived from what the rows depend on | Chosen. Concurrent runs send the same operations. |
| One latest payout for the whole list, which every payout must name | Rejected. Each month's file with new references would need `--repeat-of`, and naming the latest would pay an old month's references again. |
| Moving a started payout from markers to records | Rejected. Its unguarded signings may be in flight, so it would gain no guarantee. |
| Comparing only the run id in a change | Rejected. Raising the expiry keeps the run id, so two raises could undo each other. With the whole record, a change can also be rewound from its operation alone. |

## Tests

`crates/client/tests/mock_cluster/record_payouts.rs` replays pending signings in many orders around a recovery, stops a payout on markers at each point and resumes it after the
upgrade, and races the two forms. Three of these fail without the guard. Another pays three months with every sequence of no, equal and other references, and repeats each command under a new name in each variant. Most end-to-end payout tests run on both protocol versions.

A tester, which was a model, checked these against the wallet's statement on a devnet, and each was exact: 10 rounds of three rival payouts with kills of runs and nodes; 8 upgrades during a
payout, with a client of release 0.3.0; 4 recoveries during one, with a rival name; a lowered quota; and 40,000 rows with references of 64 bytes.

## What remains

Payouts on markers keep F3, L30 and A4, and their code stays for networks of version 1.
