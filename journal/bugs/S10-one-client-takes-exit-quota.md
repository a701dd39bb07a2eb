# S10: one client takes its chain's exit quota

**Found by** an independent tester, a model, with `isolation/one_client_takes_exit_quota.py`.

Small withdrawals took each refill, so the bucket never held another client's 200 outputs. A refused client now joins a queue, whose first has a reservation of its withdrawal or
half a second of quota. It binds only clients that have since made as many exits, so an abandoned one cannot stop light users. It expires 5 s after the last refusal.

**Cost.** A heavy client can be refused while the bucket holds one reservation. A party with many addresses gets as many turns.
**Tests.** `submissions::a_flood_of_small_withdrawals_leaves_a_share_of_the_quota_to_large_ones`, and those of `quota_queue.rs`.
