# H108: unread streams stall a proxy's connection

**Found by** a model that read the gateway's HTTP/2 settings (R20). A developer, a model, reproduced it. **Open.** `isolation/unread_streams_stall_proxy_connection.mjs` is its expected failure.

With nine unread `SubmitStream`s on one connection, a further call on it got no answer in 5 s. With eight it did. Another connection was answered in 1 ms, and this one as soon as the streams were cancelled.
Behind a proxy that multiplexes its clients onto one connection, one client can thus stall the others.

**Cause.** A stream reads requests only while its responses are read. Each then keeps its window of 2 MiB, of the connection's 16 MiB.

**No fix was built.** It was shown too late for a change of the gateway to be tested. A connection window of 8,192 times 2 MiB is not possible, and a larger one raises what each connection can make the gateway buffer.
The likely fix is to limit each client's `SubmitStream`s on one connection to fewer than eight.
