# The packed stream

[The call](../../docs/api.md#the-packed-stream). A model wrote and tested it.

## Problem

A gateway decoded each operation from protobuf and from Borsh, encoded it again, split the chain's multiproof into paths, and merged those for the client, which split them once more.
Each manual claim was an HTTP request. Its sequencer then took the state's lock and another thread, to look up a credit that it had just made.

## Options

| Question | Option | Result |
|---|---|---|
| Framing | Concatenated Borsh, with a count that the client declares | Rejected. One malformed operation would shift the following ones, which could then get a final error for another's bytes. |
| | A length before each operation | Chosen. The gateway charges by length, which bounds the outputs, and each operation has its own error. An output with a long reference counts up to 2.3 items. |
| Several streams of one client | A call for each stream | Rejected by counting: 20 streams to one busy chain would send 20 times the calls |
| | One call with a *part* for each stream, and one multiproof for each part and epoch | Chosen. Calls merge as before, and no reply has to be split. The other calls become parts too, and the gateway decodes only their results. |
| A receipt | Only its position, from which the client rebuilds the exit | Rejected. It saves about 90 bytes, but a gateway would have to hash each sender for the other calls. |
| Verifying | By level, in lanes, keeping the nodes | Chosen. A receipt's own path is then a look-up, and the load generator needs it only for a manual claim. |
| Claims | One call to the chain for many bundles | Not built. At 300 chains most batches to a chain have one or two claims. |
| | On the stream, with the existing call for each | Chosen. A new credit is found in its epoch in memory. |
| Timing a gateway's batch to the seal | The sequencer announces when its batch closes | Not built. It needs two more messages for each epoch, and a quiet sequencer already reads its sockets at most 20 times a second. |
| Spacing the SDK's messages | 1/32 of the recent response time | Chosen. A fixed 20 ms would add 10 ms on average to a chain that answers in 40. |

Receipts stay under `epoch_exit_root`. The prototype's proof under `ledger_hash` would let a lying chain acknowledge a withdrawal without an exit.

## Measurements

Release builds, **both variants at once on the same four cores** of an Intel Xeon whose other threads ran compilers. Such times are perhaps twice those of a quiet machine, and the chains' figure moves by 5 to 10% between
equal runs. Each line is one pair, and every check passed. The control is `f8a2e600`. "Stream" is that commit with only the stream. "All" also has the spacing, [the smaller copies](../chain/row-copies.md), and
others' changes of that hour, of which payment references make an exit in memory about 70% larger.

| Load | Variant | Gateway, µs a row | Chains | Generator |
|---|---|---|---|---|
| `one-source`, 6 chains, 15,000/s, 200 ms | Stream | 26.0 to **19.0** | 61.1 to 59.4 | 29.1 to 26.7 |
| | All, with the cores overloaded | 26.6 to **16.9** | 68.4 to 68.2 | 36.7 to 32.5 |
| `highest-rate`, 15 chains, 7,000/s, 300 ms | Stream | 49.8 to **42.6** | 159 to 163 | 38.2 to 37.9 |
| | All | 46.1 to **38.7** | 174 to 174 | 38.6 to 36.7 |
| `automatic-rate`, 4 chains, 16,000/s on two streams, 200 ms | Stream | 16.3 to **11.3** | 62.6 to 62.0 | 21.6 to 19.0 |
| | All, three pairs | 14.8 to 9.3; 15.7 to 11.2; 14.7 to 10.9 | 50.2 to 45.2; 53.1 to 55.9; 53.4 to 54.8 | 18.6 to 15.9; 19.3 to 18.2; 18.7 to 17.9 |
| The same at 2,000/s | All, two pairs | 115 to 79; 135 to 94 | 200 to 189; 231 to 222 | 108 to 90; 123 to 99 |
| 15 chains, 3,000/s, 300 ms, automatic claims | Stream | 82 to 75 | 298 to 299 | 64 to 63 |
| The same with only manual claims | Stream | 208 to **125** | 389 to 366 | 191 to **126** |
| | All | 169 to 119 | 305 to 296 | 133 to 102 |

- **The stream** saves the gateway 5 to 7 µs a row, which is about all that the earlier profile attributed to it. The chains gain nothing measurable.
- **A manual claim** costs all nodes about 125 µs more than an automatic one, where it cost 225. Those are differences between two pairs, and both variants were partly overloaded, with a p99 of 5.4 s against the control's 12.5.
- **The spacing** against the stream alone gave 20.2 to 19.6 and 11.6 to 11.1 µs at the gateway, which is within the noise, and a tenth fewer packets. Its added latency was not measured apart.

**A wrong guess:** I expected the gateway to fall to about 1 µs a row. It used 0.16 to 0.19 cores at both 2,000 and 16,000 rows a second. So at these rates its cost is messages, reads and wake-ups, and no run here was fast enough to show the
cost of a row.

## What stands in the way

| Goal | Reached | In the way |
|---|---|---|
| 1 µs a row at the gateway | Not shown | See above. The credit stream is also still decoded and encoded, which was 2% of the gateway. |
| 50 µs a manual claim | About 125, on that machine | About 50 at the gateway: two tasks, a window and two timers for each claim, with large futures. About 65 at the chains: a call, a checkpoint's signature if that is not cached (about 10), and the nullifier set on three replicas. |
| 2 µs a row in the generator | 16 to 19, with its reads and samplers | The SDK keeps a map entry, two channel messages and an encoding for each operation, and the history a record. The profile is flat, and mostly cache misses. |

## Found afterwards

| Found by | Defect | Fix |
|---|---|---|
| A run on 24 hosts, in which a few rows waited 21 s | The SDK took an operation from its queue and then waited for the spacing. If the connection failed then, that operation got no result until its timeout. | It waits first |
| `floods`, whose p99 rose from 2 s to 8 to 16 s | A gateway freed a claim's slot after 250 ms, read or not. Only the limit of 8,192 calls on a client's connection had bounded what then queued before other clients' calls, and the stream has none. | A full window frees a slot once a later call to that chain has been answered. The p99 is 2.0 s again. |
| The same run on 24 hosts, whose busiest sequencer spent 40% of its samples zeroing pages | mimalloc returns all free pages every second | Every 10 s. The gain was not measured. |

A second tester sent 288,000 raw operations on concurrent streams: valid, repeated, conflicting, malformed and for the wrong chain, during 45 kills and pauses of sequencers and gateways.
Each got one result, none with a final error executed, and the balances were exact. Against a gateway of 0.3.0, the new command line times out after 60 s, with no hint to upgrade.
