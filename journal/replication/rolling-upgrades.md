# Rolling upgrades

**Problem.** Each upgrade stopped all members at once, and a start raised the data's format, so there was no way back. What release 0.4.0 lacks, no later release can add: it is the *previous* release of the first rolling upgrade.

## Decisions

| Question | Chosen | Rejected |
|---|---|---|
| How many versions | One number for the wire and the data. The data's unreleased version 3 became 4. | One for each: a release that changes a log entry changes the appends too |
| The handshake | Both ends send their highest and lowest version, and a body that may only grow | A body in the negotiated version: it needs another round trip. The sender's lowest version: a server two releases ahead cannot read that. |
| What a group writes | A log entry, `Payload::FormatVersion`, and a row of the state | The registry: SDKs and external chains decode it. The executable's version: replicas would write different archives. |
| Who finalizes | Each leader, when asked, after it has asked both peers. A chain's also asks the aggregator. | Automatically once all three support it: that leaves no time to roll back |
| A rollback that races with that check | The previous release refuses the entry, a snapshot or a state copy that contains it, and a gate beside such a peer. It falls behind, and stores nothing. | Closing older connections at the sender: it puts the guarantee into a release that does not exist yet |
| When a directory's version rises | Before the entry is appended, or a state that contains it is installed or imported | When it is applied: the log may by then hold later entries, which the previous release takes for damage |
| The operator's commands | The file `format-version` in `deployment` shuts out the previous release | Nothing: its `assemble-backup` would list the newer copies as damaged, and choose an older cut |
| A backup's header | Keeps version 4, and the import checks the log and the state | The executable's version: a backup from before a rollback would be unreadable |
| A member that stays behind | Its group is not finalized, and the hub keeps the lower version on its connections | A minimum version in the aggregator's state. A release's own lowest version already is one. |

## The second executable

`buttonwood-next` has a version 5, in which a checksum follows every message, and each command has a log variant with a checksum. So a wrong negotiation breaks any service, and an early entry breaks the rollback.

| Option | Cost in CI |
|---|---|
| A feature that changes the version's constant | Every crate from `runtime` up is compiled twice, and the simulation could not mix versions |
| A second binary target on the same sources | The command line's 20,000 lines are compiled twice |
| The command line as a library, and the version as a value of `Host`. Chosen. | One more link |

The price is that a workspace build of `buttonwood` contains version 5's decoders. It never uses them: it negotiates 4, and it refuses an entry by its version, whether or not it can decode it. `cargo install` has none of that code.

## Measurements

The drill in a debug build, with 4 chains at 210 transfers/s, on three cores of a machine with a load average near 200: nine host restarts of 5 to 6 s each, and a finalization of 1.1 s.
None of 21,034 rows missed its deadline. The p99 was 549 ms, the slowest took 752 ms, and the last quarter, after the finalization, had a p99 of 402 ms.

At full size the goal of 1 s is **missed**. One run of a release build of `fa660052`, with 300 chains at 15,000 transfers/s for 150 s on 32 idle cores, had no missed deadline and no violation, and reconciled.
Its median was 85 ms, its p99 1,720 ms and its maximum 5.6 s. Each of the nine restarts took 5.6 to 7.2 s, except the last with 25.9 s, and had 1 to 2 s with a p99 of 1.3 to 1.9 s. There were 1,964 elections and handovers.
The cause was not traced. The small drill does not show it, and the rollback shows it too, so the suspect is the restart of 300 replicas at once, not the change of version: a supervisor makes 100 sequencers hand over
in the same moment in which it stops the host's gateway, relayer and checkers. The next step is to pace the handovers, and to stop the other nodes after them.

The first build command in the runbook, `--features buttonwood/next-version`, built no second executable: Cargo took it for a feature of the package's dependency on itself.

## Not built

The machines cannot read the active version yet, and no message has a field that depends on a connection's version. Both are additions that only the next release needs, and its predecessor does not see them.
