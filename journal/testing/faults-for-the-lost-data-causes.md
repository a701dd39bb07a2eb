# Faults and invariants for each cause of lost data

The seeds and the model check had passed over all of these causes. Each bug's entry says why, and names its directed tests.

| Cause | In the seeds | In the model check | Only in directed tests |
|---|---|---|---|
| A move rolls back a replica (L1) | `--placement`: a peer loses its disk during a move | | |
| A start discards log entries (L8, L9) | Starts without tables. A whole group restarts with unreadable unused log blocks, with and without direct IO. | | A garbled later write, and a failed sync |
| An outdated `deployment` (L4, L10) | `--placement`: the bundles are copied again before an old controller starts | A reused incarnation, with a counterexample for `NoCredentials` | `replace-host` in an old copy |
| A claim under a lost checkpoint (L7) | `--recovery`: such claims are sent after raw copies of every disk, and after the recovery. None may be credited. | | |
| Log ids are used again (L5, L6) | `--recovery`: a disk of the lost history returns before an election | Restores and returns, also of released data and of a sibling history (L23), each with a counterexample for the old rule | L22's renames |
| Empty disks count as intact (L3) | `--recovery`: one backup beside two empty disks must halt | | |
| A rewind omits state (L12) | `--recovery`: a backlog at the cut, and clocks that ran ahead. Refused operations are funded and sent again. | | |
| Replaced hosts return (L11) | `--recovery`: a majority of each group is replaced, returns, and is called | | |

**A wrong guess.** The first `--recovery` seeds restored raw copies with a restore marker. Those keep their votes, so they [create no history](../bugs/L5-discarded-history-overwrites-peers.md#limits),
and a returning disk failed 19 of 120 seeds. They now restore real backups.

**Limits.** `--recovery` does not run `deploy backup`, so it forgives a `COMMITTED` status from the last 1.5 s before its backup, and cannot see L25. Apart from that wrong guess, these
seeds were not run against the unfixed nodes.
