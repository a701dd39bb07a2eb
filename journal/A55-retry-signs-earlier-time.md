# A55: a retry signed an earlier time

**Found by** an independent tester, a model (`sdk/second_worker_signs_earlier_time.mjs`). **Narrowed from 60 s to 1 s, and open.**

A long-running client signed a retry with an earlier `valid_until_ms` than another client's first attempt. The retry got a final error, and the id then settled. With `--funded`, a funded wallet's retry got the old refusal.

**Cause.** Since the fix of A29, both SDKs signed from a checkpoint that they had read up to 60 s earlier.

**Fix.** If the caller gives the id, they sign from a read that started at most 1 s ago. A gateway's read is linearizable, so that checkpoint is at least as late as any that another client had by then.
Rust's `withdraw`, `transfer` and `issue_token` keep the cached one, because they sign again after a refusal.

| Option that would close the last second | Why not |
|---|---|
| A read for each signing | A gateway spaces these reads by 100 ms. By calculation, a loop that signs 3,000 operations would outlast their lifetime. |
| `submit` signs again after a refusal | It has no key. The caller would also not know the later time, and could take its own signing's `EXPIRED` for the id's. |
| The chain's refusal covers later times | It would refuse the strictly later signing that the API documents |

**Cost.** A client that signs given ids makes up to one `GetNetworkInfo` a second, and a signing may wait for it. While the aggregator is down, such a signing fails as retriable at once instead of after a minute.

**Open.** A retry that is signed within 1 s of the other client's signing: `sdk/immediate_retry_signs_earlier_time.mjs` is its expected failure. A client's second signing from one checkpoint is also 1 ms later than another client's first.

**Tests.** `a_running_client_signs_a_retry_with_no_earlier_time_than_another_client`, and its namesake in TypeScript. Both failed without the fix.
