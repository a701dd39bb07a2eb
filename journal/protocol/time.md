# Checkpoint time after an outage

**Problem.** Checkpoint time followed monotonic time and slewed by 1%. A restarted aggregator continued from its last
checkpoint, so after a stop of 3 minutes every timestamp was 3 minutes early for 5 hours, and a withdrawal that was valid
for 15 s executed after a stop of 60 s. The earlier journal entry had called the lag harmless, because clients derive
`valid_until_ms` from checkpoint time. That was wrong: a user means seconds of real time.

Tests in the simulation showed three more ways to the same result, all at the sequencer, which admitted operations
against the time of its last certificate: an unreachable aggregator, a chain on suspended machines, and the fixed
cadence, where that time is up to 10 s old. Pausing every process did not fail, because monotonic time runs on.

## When the aggregator steps

A step cannot be undone, so it needs more evidence than a slew.

| Option | Consequence |
|---|---|
| Follow the median of the clocks always | One bad time server moves all three, and time is wrong for good |
| Step at every election | The same, at the next failover. Two wrong clocks gain an hour at each. |
| **Step after an outage, until the clock has caught up** | Three clocks within 1 s step by any distance, two by an hour in all. A third replica that starts late still completes the step. |

A leader assumes an outage unless its process has applied checkpoints for 30 s without a gap of 10 s, by either of its
clocks. "It applied one recently" is not enough: so does a restarted process that replays its log. A mere failover may
step by 10 s, which covers a follower that applied its last entry late.

Followers now sample clocks too. If two samples show no lag, a new leader proposes at once, so a silent former leader
adds nothing to a failover. Otherwise it asks both peers again, for up to 1 s.

Reads that report the time wait for a checkpoint that this leader proposed at most one idle interval before the call. A
flag that is set by a term's first commit would miss a leader that was paused and kept its term.

`operator set-time` takes the time as an argument, not from the operator's clock, which may be one of the replicas'. It
selects the replica's clock that is within 5 minutes of it, so a typing error moves nothing.

Not stepped: all three machines are suspended together and the leader keeps its term. That looks the same as three
clocks that jump. The lag is reported.

## What a sequencer admits

| Option | Consequence |
|---|---|
| Ask the aggregator for each call | A round trip and a ReadIndex on every transfer |
| Only limit the age of the last reply | An operation executes up to that age late. A reply that waited in the socket of a paused process looks new. |
| Measure that age from the request | With syncs of 2 s at the aggregator, no reply is ever recent |
| **Limit the age of the reply to 5 s, and estimate the time from the request** | An operation that is valid by the confirmed time but expired by the estimate gets a retriable error |

Only the confirmed time gives `EXPIRED`, so no local clock causes a final answer. Ages use the longer of the monotonic
and the wall clock's duration, because the first stands still on a suspended machine. Certificates keep the time recent
at the adaptive cadence. Otherwise a submission asks for it after 3.5 s.

### While a step is undecided

With one wrong clock and one replica down, no two clocks agree, and checkpoint time stays behind. An expired operation then
executed. Now each reply to a sequencer carries `max_time_ms`, the latest clock that the two others do not contradict, and the
estimate starts from it. It equals checkpoint time once two clocks or the operator have confirmed the leader's time.

Every new leader starts unconfirmed, not only one that follows an outage, because a failover inherits the lag. It normally still
has a sample of its predecessor's clock, so one wrong clock delays nothing. With only two clocks, one that is ahead cannot be told
from a right one after an outage, and operations wait. `QuotaLevel` could not carry the value: its encoding is public.

The first version also waited when all three clocks disagreed. Two wrong clocks then stopped operations for good, in 11 of 10,010
seeds. Three clocks that disagree now give no bound: expiry by the true time holds with at most one wrong clock.

A clock that jumped back during a suspension hid it, and old samples then confirmed the old time. A jump in either direction now
discards the samples.

An operation that was committed in time still executes, however late its epoch is certified. Its header has the
timestamp of its admission.
