# Clients locked themselves out of a gateway

An independent tester, a model, found these.

| Result | Cause | Fix |
|---|---|---|
| 64 nearly idle Rust clients behind one address got every call refused | Each open `SubmitStream` reserved 4 MiB of 256 MiB | It reserves 32 KiB and its largest message so far |
| 3,000 concurrent calls through `createNetworkFetch` mostly timed out | Any connection error dropped the pinned certificate, and each call fetched it again | Only a certificate error drops it, calls share a fetch, and a burst is sent 400 requests at a time |
| An unread subscription below 64 KiB never ended | The stall timer started only after 64 KiB | It starts for any body that has more to send |

**Tests.** `a_stream_reserves_its_largest_message_however_its_frames_are_split`, "concurrent calls share one certificate and stay within the connection limit"
and `an_unread_stream_ends_after_a_small_first_message`.

## After a retest

The first fix allowed 512 connections for each server. Another independent tester, a model, filled them with subscriptions, and with reads of a
stopped chain, so other calls waited. Removing the limit failed: 2,522 of the 3,000 calls timed out again.

`BurstLimiter` now gives a request one of 400 permits until its response starts, or for about 1 s. Open requests have no limit in the client.

**Cost.** A call behind a burst of unanswered calls waits about 1 s for each 400 of them. As in 0.2.0, more open requests than the gateway's
`max_connections_per_client` get connection errors and are retried.

**Tests.** "open streams do not block another call" and "unanswered calls do not block another call".
