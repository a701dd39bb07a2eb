# H108: unread streams stall a proxy's connection

**Found by** a model that read the gateway's HTTP/2 settings (R20). A developer, a model, reproduced it.

**Symptom.** With nine unread `SubmitStream`s on one connection, a further call on it got no answer in 5 s. With eight it did. Behind a proxy that multiplexes its clients onto one connection, one client could thus stall the others.

**Cause.** A stream reads requests only while its responses are read. Each then keeps its window of 2 MiB, of the connection's 16 MiB.

**Fix.** While a submission stream waits for its client to read, it adds its unread request bytes to its connection's total every 100 ms. Above 8 MiB, a stream with at least the mean is reset.

**Rejected.** A larger window raises what each connection can make the gateway buffer. Resetting the seventh blocked stream would also hit clients that are blocked briefly, or have nothing unread.

**Cost.** Other calls can still wait until the next check. A reset stream's operations have an unknown outcome, and are sent again.

**Test.** `isolation/unread_streams_stall_proxy_connection.mjs`, in CI.
