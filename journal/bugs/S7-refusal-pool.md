# S7: unfunded clients fill a pool of refusals

**Found by** an independent tester, a model, with `isolation/refusal_pool_exhaustion.py`.

Each address got a share of what was free, so about 50 filled a pool. Each pool now has 50,000 further records for senders that hold the token that they pay.

**Partly open.** A flood from a funded wallet takes those too, which `--funded` shows. A limit for each wallet would not stop it, because one base unit can fund any number in turn.
A record must last as long as its signature, so a whole fix needs a limit on `valid_until_ms`, which would break released clients.

**Cost.** Up to 15 MB more in a sequencer, by calculation. **Test.** `unfunded_senders_leave_records_to_funded_ones`.

## Why the funded case stays open

These were weighed by reading, and none was built. A funded party can make any number of signings that look like honest overdrafts, and each final answer needs a record until it expires.

| Option | Why not |
|---|---|
| A share for each wallet, or by balance | The same funds can pass through any number of wallets |
| Summarizing evicted records by bucket, as after a recovery | A record for 100 years would then hold back the valid transfers of its bucket |
| Keeping further records only on disk | It would work, since a funded wallet can already add ids for ever. It needs a look-up for every operation, and changes to expiry, rewinds and backups. A mistake there breaks P7, whereas a full pool only gives retriable errors. |

## A third pool

Signings that are valid for over a week now have a pool of their own. So a flood holds back any shorter signing for at most a week, instead of 100 years, and `--funded` passes. With `--medium-lived`, the flood shares the honest overdraft's pool, and the bug still shows.

Recording no refusal beyond a week would give the same bound without a further pool. But a program that signs without an expiry would then never get a final error, also without a flood.

**Cost.** Up to 23 MB more in a sequencer, by calculation. **Test.** `full_long_lived_pool_stays_full_after_a_failover_and_spares_the_other_pools`.
