# Returns

[The use](../../docs/returns.md), and [the rules](../../docs/protocol.md#returns). A model wrote and tested it.

## Problem

A payment that its destination refused stayed in flight for ever: the sender was debited, and could neither get the money back nor prove that it would never arrive.
A chain also could not refuse a payment to one wallet.

## Options

Only the chosen ones were built.

| Question | Option | Result |
|---|---|---|
| In memory | More fields in `Payment` | Rejected. Every node copies each payment several times. |
| | One enumeration of alignment 1 | Chosen. A deadline and an original position exclude each other, so it fits the padding, and `Payment` keeps its 160 bytes. |
| Fetching refused exits | The filter passes every returnable exit | Rejected. A source could make a destination verify its whole quota of exits that it cannot return yet. |
| | The destination scans its sources | Rejected. With pushed delivery it has no cursors and calls no source, and a scan would add both for every pair. |
| | The source offers, and the destination grants | Chosen, and later [replaced](../network/paced-returns.md). |
| Wallet states | A table of their own | Rejected. It would repeat what records have: rewinding, snapshots, replay, audit and reads. |
| | Records under reserved keys | Chosen. One more record says whether a chain has any, and is cached, so other chains read nothing for a payment. |
| A return in the rows | A credit column for the reason | Rejected. The epoch's extension already holds the list, as the witness needs it. |
| A returned claim in a credit stream | In `transfers`, with a mark | Rejected. A reader that ignores the mark would credit a deposit that never came. |
| | After the encoded fields | Chosen. An older decoder fails on the trailing bytes, and readable fields omit it. |
| A payout's terms | Part of its digest and ids | Rejected. The same file with other terms would be another payout, and pay again. |
| | In its name record | Chosen |

## What was easy to get wrong

- A sender pays again after `TRANSFER_RETURNED`, so that code is as valuable as a receipt. Both SDKs turn it into `INVALID_RESPONSE` on every path, except where they have verified its proof.
- Relayers dropped the bundles of a blocked source. A return from that source has to pass, so the source now applies the block itself.
- Derived exits take positions, so an operation's exit index is no longer its offset in the epoch.

## Tests

On a debug build, on a shared machine. The cost for payments without the flags was not measured.

| Run | Result |
|---|---|
| `buttonwood-simulation --returns --seed 1000 --count 40` | 4,025 returns in 32 of the seeds, and no failure |
| `history_checker/returns.py`, 3 chains, 30 s of process and disk faults | 680 exits, 81 of them returned, 18 faults, and no violation |

[Retirement and refunds](retirement.md) came later.
