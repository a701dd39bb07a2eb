# The log's envelope

**Problem.** Three schemes told entries apart. A segment of the object store was a command with the prefix `\xff\xff\xff\xffcold-segment`, which
four places tested for. The aggregator uses a first byte, and a chain an enum under LZ4. Rolling upgrades and dynamic membership each need
another entry that belongs to replication and not to the machine, and each would have needed another prefix that no machine may ever produce.

| Option | Result |
|---|---|
| A variant of the stored `Payload` for each kind of entry | Chosen. Old entries keep their bytes, and a command costs nothing more. |
| Converting old entries as the log is decoded | Rejected. A follower would store other bytes than its leader, and the comparison of logs from release 0.2.0 hashes entries. `Payload::to_proposal` is the one place that knows the prefix. |
| Adding the variants for versions and voters now | Rejected. Nothing would write them, and a last variant can be added at no cost with its mechanism. |
| A format number for the machine in the envelope | Rejected. A machine has to read its old commands for ever, so it needs its own tags anyway. |

Release 0.3.0 would take the new variant for damage, so the data format is now 3, which it refuses. The protocol between nodes has version 4.

**Not done:** the negotiation of a connection's version, and a group's active version. They belong with rolling upgrades.
