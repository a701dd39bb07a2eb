# Clients locked themselves out of a gateway

An independent tester, a model, found these.

| Result | Cause | Fix |
|---|---|---|
| 64 nearly idle Rust clients behind one address got every call refused | Each open `SubmitStream` reserved 4 MiB of 256 MiB | It reserves 32 KiB and its largest message so far |
| 3,000 concurrent calls through `createNetworkFetch` mostly timed out | Any connection error dropped the pinned certificate, and each call fetched it again | Only a certificate error drops it, calls share a fetch, and a server has at most 512 connections |
| An unread subscription below 64 KiB never ended | The stall timer started only after 64 KiB | It starts for any body that has more to send |

**Tests.** `a_stream_reserves_its_largest_message_however_its_frames_are_split`, "concurrent calls share one certificate and stay within the connection limit"
and `an_unread_stream_ends_after_a_small_first_message`.
