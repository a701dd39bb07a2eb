# H75: a command with a short timeout never left a partitioned first gateway

**Suspected by** an independent tester, a model. A test with mock chains then showed it.

**Cause.** Such a gateway holds a call for 15 s. A shorter deadline ended first, and each new process started at that gateway again.

**Fix.** If the first server's answer has no checkpoint, Rust's `connect` asks up to 8 others, and starts with one that has.

**Cost.** While the aggregator is down, `connect` with several URLs takes up to 3 s longer.

**Not covered.** A gateway that reaches the aggregator but not the chain, and the TypeScript SDK.

**Test.** `a_new_client_leaves_a_first_gateway_that_is_partitioned`, which failed without the fix.
