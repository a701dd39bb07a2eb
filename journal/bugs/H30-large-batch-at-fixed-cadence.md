# H30: a large batch exceeds the call timeout

**Found by** an independent tester, a model, with `api/large_batch_exceeds_call_timeout.py`.

At the 10 s cadence, 5,000 operations took 50 s, because A11's fix waited for the certificate of each 1,000. A gateway now sends one request's operations to a chain in
one call. The chain splits it into jobs of the former size, and queues each when the previous one has executed. After a job with a retriable error, the rest get that error.

Rejected: separate calls with a notice of execution, because after a failover a later call could overtake one whose draft was lost. One large job, because it would defeat the fair queue
and the limit on invalid requests.

Another tester showed that a batch with an old id took two slots (`api/repeat_in_batch_exceeds_timeout.py`): the look-up waited for the first certificate. It now starts at once.

**Cost.** A stream gets the results of one message for one chain together. A call to a chain may have 5 MiB instead of 2.
**Tests.** `submissions::a_large_batch_executes_in_order_within_one_slot_of_the_fixed_cadence`, `jobs_stay_within_both_batch_limits`. Only its script covers the old id.
