# Retiring a chain

[The use](../../docs/retirement.md), and [the rules](../../docs/protocol.md#refunds). A model wrote and tested it.

## Problem

A transfer to a chain that was gone stayed debited for ever, and a member that left had no way to hand its customers' money on.

## Options

Only the chosen ones were built.

| Question | Option | Result |
|---|---|---|
| A refund in the source's epoch | A leaf and a history entry of its own kind | Rejected. The ledger, rewinding, both indexes, statements, streams, deposits and receipts would each need a second path. |
| | The credit of a derived exit from the chain to itself | Chosen. No real exit has that form, so it proves no credit of the original, and all of those treat it as a return. It costs that the leaf lacks the exit's destination and recipient, and that history names the source as the counterparty. |
| The refund set | A kind of its own in the cursor map | Rejected. It would repeat the gap code, and the sequencer's overlays for it. |
| | Gaps in the nullifier set, under `2^31 + destination` | Chosen. One source for all destinations would not do: their ranges overlap. |
| Who starts a refund | Gateways serve the file, and sources refund by themselves | Rejected. It needs the file's distribution, storage and recovery, and a task in every sequencer. |
| | Anyone submits a proof, as for a claim | Chosen. A network that retires nothing runs nothing. It costs a repeated `refund` after a source was down, and after a recovery. |
| Finding a source's exits | An index by destination | Rejected. It would cost every transfer. |
| | Following `range_start` back from each gap's end | Chosen. It reads only the epochs that have such exits. |
| A sweep | An action that names wallets, and takes their balances | Rejected. An epoch's withdrawals would depend on the ledger, and the rows, blocks and audit derive them from the operations alone. |
| | A forced transfer to the authority, which then withdraws | Rejected. The authority could keep the money. |
| | A flag on an output, which then debits its recipient | Chosen. The command lists the balances, and halves a withdrawal that a wallet's own payment has overtaken. |

## What was easy to get wrong

- A refund's leaf is a credit's. If a credit stream accepted reason 7 for a returned claim, a server could hide that deposit.
- The successor is one of a chain's rules, so a draft is sealed before it changes, and a replay after a recovery drops a sweep that the new version forbids. Otherwise the audit would fail on an honest epoch.
- A witness's checkpoints no longer ascend. Two places assumed that those of retired keys come first.
- A source may refund only part of a proof's exits. The search for a gap visits other nodes for another position, so a client proves each exit by itself.
- The TypeScript SDK decodes whole witnesses and outputs to read deposits, so it needed both encodings although it verifies neither.

## Tests

On a debug build, on a shared machine.

| Run | Result |
|---|---|
| `buttonwood-simulation --retirement --returns --seed 1000 --count 40` | 1,202 refunds, 21 seeds with a recovery, and no failure |
| A devnet: 2,600 refunds over about 400 gaps, by two `refund` commands at once, while replicas were killed | Exact balances, in 6.6 s |
| Another model's devnet: 2,500 swept wallets, 900 gaps for each source, and 180 kills | Exact balances. Refunds take about one epoch for each gap: 347 took 13 s. |
| A devnet's recovery from a backup that omits the retired chain | The other chains resume |

Two testers found that a manual claim on a retired chain gets no answer, which is a [known issue](../../KNOWN_ISSUES.md).
The CPU cost for a network that retires nothing is not measured.
