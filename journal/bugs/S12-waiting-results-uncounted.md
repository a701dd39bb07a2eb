# S12: waiting calls hold uncounted memory

**Found by** an independent tester, a model, with `isolation/waiting_statuses_exceed_limit.mjs` and `isolation/waiting_batch_results_exceed_limit.mjs`.

A status or a batch released each chain's items when that answered, and held the results while it waited for a stalled one. A batch now keeps its permits until it ends.
A status with several outputs counts 2 items for each, apart from any chain's share.

**Cost.** By default a client has about 60 statuses of 1,000 outputs in flight. A waiting batch keeps its share of the healthy chains.
**Tests.** `wire::waiting_statuses_count_their_answered_outputs_too`, `wire::finished_results_count_while_their_batch_waits_for_another_chain`.
