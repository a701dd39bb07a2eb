# References and protocol version 2

[The encodings](../../docs/protocol.md), and [the use](../../docs/wallets.md#references). A model wrote and tested it.

## Problem

A recipient could match a payment to an invoice only by its amount or its transfer id, which all outputs of a withdrawal share. A new field changes an exit's hash, so
every decoder of a network has to know it before the first one is sent, and no existing byte may change.

## Options

Only the chosen ones were built. The other figures are counted from the types.

| Question | Option | Result |
|---|---|---|
| Encoding | Flags in the byte of the claim mode | Chosen. A payment without a reference keeps its bytes. Bits 1, 3 and 4 are left for deadlines and returns, and are errors until then. |
| In memory | Inline, with a length | Chosen. `Payment` grows from 96 to 160 bytes and `Exit` from 128 to 192, and both stay `Copy`. |
| | Behind an `Arc` | Rejected. It keeps the sizes, but each vector of exits would need a loop to be cloned and dropped, and each reference an allocation on every node. |
| Contents | Any bytes | Rejected. Each API field, page, terminal and XML file would need a second form for them. |
| | UTF-8 without control characters | Chosen, and checked by the decoder, so not even a lying chain can send other bytes. U+2028 and U+2029 were valid at first: Python's `splitlines` ends a line at them, so any sender could break a reader of `stream --json`. Bidirectional marks are valid text, so the command line escapes them. |
| Witness version | 2 for every witness of an upgraded chain | Rejected. Every stored form would need the registry to regenerate a witness. |
| | 2 exactly if it holds a reference | Chosen. It follows from the contents, so an epoch has one witness. |
| A new network | An `UpgradeChains` entry after the genesis | Rejected. Its first epochs would refuse references, and each admitted chain would need another entry. |
| | A version in the genesis | Chosen. It takes the position of the threshold, which is never 0. |
| `GetNetworkInfo` without a version | Refused on an upgraded network | Rejected. It would stop every JSON client, none of which has to decode anything. The price is that an old SDK fails with a decoding error. |
| Search | A second posting for each entry with a reference, under the wallet and the text | Chosen. A search reads only its matches, and an entry without a reference costs nothing. |

A credit needs no rule of its own: its exit was certified only if both chains were upgraded, and that is never undone.

## Measurements

Release builds on two cores of a heavily loaded machine. Both variants ran at once, each as its own cluster: `one-source` with 2 chains, 3,000 transfers/s for 30 or 40 s, and `--seal-delay-ms 300`.
The figure is the CPU time of all nodes.

| Comparison | Result |
|---|---|
| No references: `9b2a325f` against `f8a2e600` | +1.4, +3.3, +8.0, +8.3 and -0.9% in five runs. The aggregator, which handles no payment, moved by -6 to +10%, so these runs cannot resolve 2%. |
| The last of those runs, profiled | Of 64,000 samples, `memmove` took 360 more, which is 0.6%. The other differences were smaller, and mostly moved between inlined functions. |
| `416a6585` with `--reference-bytes 20` against none | +6.0 and +9.5%. It stored 17 and 20% more. |
| The same with 64 bytes | +11.1, +13.2 and +11.9%, and the chains alone 15 to 19%. One run stored 56% more. |

With larger epochs the fixed costs are a smaller part, so a reference's share may be higher at the highest rates. That was not measured.

## Release 0.3.0

Its command line created a devnet, which this release then started.

| Network | Its `status`, `balance`, `history`, `unclaimed`, `find-transfer`, `stream`, `export`, `transfer` and payouts |
|---|---|
| Not upgraded | Worked. It found a payout of this release paid, and paid no row again. |
| Upgraded | Each failed with `INVALID_RESPONSE` and exit code 4, and sent nothing. Its `audit` refused an export of version 2 by name. |

After the upgrade, this release found the old payout paid, refused it under another name, and repeated it on records with `--repeat-of`.

## Independent test

A tester, which was a model, found two faults in payout files, and both are fixed. A reference in Windows-1252 was published with replacement characters, and a paid file counted as
[other rows](payouts-on-records.md) without its references.
