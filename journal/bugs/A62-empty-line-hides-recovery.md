# A62: an empty journal line without a hash hid a recovery from the deposit feed

**Suspected by** an independent tester, a model. A test then showed it: the feed resumed and kept a deposit that the chain lacks.

**Cause.** A line of release 0.2.0 has no hash, so the feed compares its deposits with the chain's. An empty cursor line matches every history.

**Fix.** If the aggregator's key has ever been retired, the feed resumes from the last line that has a hash or a deposit. The replay must produce the existing lines, or it stops with `HISTORY_CHANGED`.

**Cost.** One replay since that line. It also stops if a wallet that was added since then had an earlier deposit in that range.

**Test.** "the feed checks the deposits before empty lines that have no hash", which failed without the fix.

The tester also suspected that a payout's self-transfers appear as deposits. They do, like any transfer between one's own wallets, and the SDK's README says to tell those by `sender`.
Omitting them would change the bytes of journal lines, which feeds of different releases must share.
