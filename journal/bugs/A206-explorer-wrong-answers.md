# A206: the explorer shows denied searches as not found, and returns as waiting

**Found by** a tester, a model, in a browser, without a script.

**Symptom.** A search outside the key's chains said that no chain has the transfer. A returned payment went back to "may have settled" once its destination was closed or down, also in `unclaimed`.
Each return counted as two settled transfers, and stayed among the unclaimed ones.

**Cause.** A search skipped other chains silently. Only the destination was asked about a return. The overview called claims settled transfers.

**Fix.** Searches set `has_denied_chains`, which the explorer shows, and with which the commands fail if they find nothing. Without the destination, the gateway looks for the return in the sender's history.
Returned transfers have their own table, and `unclaimed` an `outcome`. An unknown outcome is called that, and the overview's figures are called exits and claims.

**Cost.** Such a status or listing reads up to 16 pages of history, for up to 1.5 s. Beyond that the outcome is shown as unknown, because the source has no index by original position.
The source has no `ReturnReceipt`, so the SDKs' status still needs the destination.

**Test.** `returns.test.ts` and `api-keys.test.ts` in Chromium, and `commands_work_within_a_chains_key_and_replace_no_key_file`.

**Still open.** `api/returned_payment_needs_destination.mjs` shows both limits. While the destination is down, a status gets `UNAVAILABLE` or no answer, and no wrong stage. A closed destination whose replicas run still gives `returned`.
