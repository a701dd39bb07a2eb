# R13: a member's impossible log crashed `deploy backup`

**Found by** a model that read the code. `storage/impossible_command_in_log.py` rewrites an applied entry with a valid checksum, and the command then panicked and left no backup of any chain.

**Cause.** The trial restore replays the log with a replica's code, which trusts checksummed data. The release build aborts at a panic.

| Option | Why not, or why |
|---|---|
| Return errors from the state machine | Every assertion and every read of a table would change |
| A child process for each trial | The trial fetches objects over the command's connection between its two steps |
| **A thread whose panic hook reports and never returns** | The hook runs before the abort |

**Fix.** Such a panic fails only that chain, with exit code 8, and its trial's files are removed. `deploy verify-backup` runs the same steps.

**Cost.** Each such attempt keeps its thread, memory and open files until the command ends.

**Not covered.** Data that makes the replay loop or exhaust memory, so members are still left out by default. By reading, a hosted member's running replica could also crash the supervisor
that copies it with impossible table values. That needs a modified replica, and was not tried.

**Test.** That script, in CI. It failed without the fix.
