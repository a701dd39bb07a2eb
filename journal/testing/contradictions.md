# Twelve contradictions between the documents

An independent reviewer, a model, found these while listing the promises of release 0.2.0.

| | Contradiction | Outcome |
|---|---|---|
| 1 | `UNKNOWN_CHAIN`, `WRONG_CHAIN` and `NOT_FOUND` were both final and retriable | The code marks them retriable only for an operation. The table of errors now says so. |
| 2 | `NOT_FOUND` meant "never will exist", but a closed chain can reopen | Documented. Released clients depend on that code, and an operation's error is retriable. |
| 3 | Stages only move forward, and `EXPIRED` is final | The comment in the schema lacked the exceptions of the manual: a stolen key, a recovery and a later signing |
| 4 | A certified epoch is never rolled back | Removed with [A22](../bugs/A22-deposit-feed-after-recovery.md); the feed now detects a recovery |
| 5 | Every call is idempotent, and reads are linearizable | The manual now names the hub calls' nonce and `GetIncomingExits` there. Neither was changed. |
| 6 | A restored aggregator signs nothing | Made true for empty disks by [L3](../bugs/L3-empty-disks-count-as-intact.md). Raw snapshots of all disks carry no mark, but create no money ([L7](../bugs/L7-claim-under-missing-checkpoint.md)). |
| 7 | Wrong clocks, and expiry in an outage | Made true by [A5](../bugs/A5-execution-after-expiry.md) |
| 8 | A group works while two replicas run | **Not made true.** A reboot cannot be told from a restored disk, so it needs both peers. The manual now says so in both places. |
| 9 | Transfers settle while the object store fails | **Not made true** for exits behind one that is only in the store. The description of `store_fails` now says so. |
| 10 | What revives a halted chain | Both pages now name both ways |
| 11 | The timeouts of an unread stream and of a stopping gateway | The code has 15 to 30 s and 1 s, as the manual now has everywhere |
| 12 | When a chain at the fixed cadence is late | The deadline is one certificate in each 10 s slot. Two of those can be 20 s apart, so the alert waits for that. `status` warns after 12 s. |
