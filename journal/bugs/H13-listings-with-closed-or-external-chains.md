# A closed or external chain made listings fail

Two independent testers, models, found these.

| Result | Cause | Fix |
|---|---|---|
| With one closed chain, TypeScript's searches yielded nothing until their timeout | Every unanswered chain was retried | They yield the other items. They then throw `NOT_FOUND`, so that the listing does not look complete, unless `onClosedChain` is given. |
| One transfer to a chain that runs other software made its sender's listing fail | The gateway asked that chain | Those exits are listed as waiting for `EXTERNAL_DESTINATION` |

**Not fixed.** Release 0.1.0's Rust client refuses a page with `WAITING_FOR_CLOSED_DESTINATION`. Release 0.2.0 documents that value, so sending
another would break its programs instead. Worse, any value of 0.1.0 says that the exit is unclaimed, which only the closed chain knows.
The gateway cannot answer each release differently: their clients use the same RPC library and request, and neither sends a version.

**Tests.** "a search yields the other chains' items before it reports a closed one", and the end of `an_external_output_does_not_end_the_wait_for_the_others`.
