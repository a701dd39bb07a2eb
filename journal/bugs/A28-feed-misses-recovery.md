# A28: the deposit feed missed a recovery

**Found by** an independent tester, a model, as two gaps in the fix of A22.

| Result | Cause | Fix |
|---|---|---|
| The feed kept a void deposit and omitted certified ones, without an error | It compared its hash only with the next epoch, which the recovered chain had not reached | At each heartbeat, the SDK compares its cursor with the chain's latest certificate. The feed does so at a start for a line without a hash. |
| A lagging second feed hid the recovery for good | It overwrote the void line and its hash | A feed stops at a complete line that differs from its own |

No certificate proves that it is the latest, so a lying gateway could stop a stream with an old one. The SDK believes a lower height only if the aggregator's key
has been rotated, as in every recovery.

**Cost.** One `GetCertificate` for each heartbeat. A recovery shows at the first heartbeat, not at once.

**Not covered.** Two feeds that write different lines to one offset at the same instant. Node.js has no file lock.

**Tests**, which failed before: "a stream stops if a key was retired and its last epoch is above the chain", "the feed never overwrites another feed's complete line"
and "the feed stops on a line without a hash that is above the chain's height".
