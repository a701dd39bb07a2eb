# S3: one client held 4 GiB of a gateway's memory

**Found by** an independent tester, a model: `isolation/decoded_requests_exceed_limit.py`.

**Symptom.** Sixty `ListHistory` requests of 4 MB to a stalled chain grew the gateway by 4.1 GiB.

**Cause.** Only encoded bytes counted toward a client's 256 MiB, and `kinds` had no limit. The other six repeated fields of requests had limits, but one was as bad within them:
a batch of one valid and 9,999 empty operations has 30 kB, and holds 9,999 refusals while it waits.

**Fix.** `kinds` has at most 100 elements. Each element of the other lists counts an estimate of its decoded size toward the same 256 MiB while its call waits.

**Cost.** A client can have fewer unary batches in flight: about 16 of 10,000 withdrawals, by computation. `SubmitStream` drops each message once it has started it, and is unchanged.

**Tests.** `wire::a_long_list_of_kinds_is_refused` and `wire::the_decoded_lists_of_waiting_calls_count_toward_the_buffered_bytes` of `mock_cluster`.
Without the fix the first failed, and in the second no call was refused.
