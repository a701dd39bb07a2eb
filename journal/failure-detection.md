# Detecting silent nodes

In 0.1.0 a silent leader was replaced after 1.35 to 1.8 s, and a caller left a silent node after 1.3 s. The Rust SDK left a
silent gateway after 1.75 s. A host that went silent with all of them delayed transfers by 3 s. The aim was 0.7 s, with fewer
idle messages than before.

## Leaders

| Option | Consequence |
|---|---|
| Heartbeats every 50 ms | Five times the idle cost of 0.1.0, in which heartbeats were half of all wake-ups |
| One detector for each pair of hosts | It misses a paused process, and a member's host would judge other members' leaders |
| **Followers ping on demand** | Under load, entries are the heartbeats. An idle group is checked when a caller arrives at a follower, so its heartbeats can be rare. |

Both followers must find the leader silent, so one bad link deposes nobody. The timeout is counted in three ticks, so a pause of the
whole machine costs one. It grows by twice the slowest recent response, which covers distant zones and lost packets.

The election is a handover that the followers make on the leader's behalf. It needs no pre-vote, and both choose the same successor.
The voter has to be told too. Without that, an election on slow disks took 0.9 s longer: the voter learned of the new term later, so
its sync overlapped less with the candidate's. Refusing the voter's pre-vote, the first attempted fix, added a whole sync.

## Callers

Closing a connection after 250 ms would resend every request at each false alarm, when the server is least able to take them. So a
call stays pending while a copy asks the other replicas, and a false alarm costs only redirects.

The SDK uses `TCP_USER_TIMEOUT` instead of shorter HTTP/2 pings. The gateway's kernel acknowledges however busy the process is, so it
detects only silent hosts. A paused gateway process still takes 1.75 s.

## Measurements

Simulated time, with the simulation's default delays. "Before" is one seed.

| Test | Before | After |
|---|---|---|
| A busy group has a new leader (`leadership.rs`, 12 seeds) | 1,490 ms | 328 to 350 ms |
| A withdrawal on an idle network whose sequencer is paused (`silent_nodes.rs`, 4 seeds) | 1,932 ms | 724 to 752 ms |
| The same, with the aggregator's leader paused | 1,568 ms | 576 to 668 ms |
| The same, with its checker paused | 1,424 ms | 236 to 256 ms |
| The same, with four of five checkers paused | Not measured | 376 ms |

A lost zone silences several nodes of each kind, and the first version waited for them in turn. A sequencer spent 300 ms on each
checker, so the last row took 1,144 ms. The SDK's submitter moved to the next silent gateway, and waited for the connect timeout.

The price: a leader that is cut off keeps its role for 1.5 s instead of 0.9 s, and an election that fails is repeated after up to 1.5 s
instead of 0.9 s.

## Open: a leader is replaced under a read flood

`read_floods::a_wallet_with_many_tokens_is_listed_and_its_readers_stop_no_transfer` failed once at `05fcfe1` on 8 cores; that log
was not kept. With 14 copies at once on 32 cores, 14 of 28 runs fail because the chain's leader has changed. Every transfer still
settles, and no warning was found in the replicas' logs. The suspect, unconfirmed, is the fast detection of a silent leader
whose thread waits for a CPU or a lock. The test is unchanged.
