# Waiting for settlement instead of polling

**Problem.** No call waited for a credit. The Rust SDK polled `IsClaimed` from 10 ms on, and the TypeScript SDK `GetTransferStatus`, so a transfer took three calls, and more as latency grew.
Each poll costs a gateway an HTTP request and a sequencer a quorum round. 4,000 polling clients reached 6,000 transfers/s where four streams reached 100,000, and after an overload the polls kept the network down.

## Options

| Option | Verdict |
|---|---|
| The gateway subscribes to each destination's credits, and matches waits itself | Rejected by counting. Every gateway would receive every credit of a chain for one waiter, and build the Merkle paths itself. A wait that starts after its credit needs a look-up anyway. |
| Each wait watches the chain's certified height | Rejected by counting. Each epoch would wake every wait, and waits for a stalled source pile up. |
| A table of waits by source position at the destination's sequencer | Chosen. An epoch costs one look-up for each credit, and nothing while the table is empty. |

A wait registers first and then looks the position up, so a credit is in one of the two. A credit in an epoch that was committed after the call needs no quorum round, by the rule that subscriptions use.
Only an older one confirms the registry. "No credit yet" from a wait proves nothing and is never shown as a stage: the stage at a timeout is an ordinary linearizable read.

The chain answers as soon as some of a call's exits have an outcome, and the gateway registers the rest again. So the same loop handles partial answers, the 10 s limit of a long poll and a failover.

## Three calls

`Submit` with `wait_for_settlement` and `WaitForSettlement` are unary, for curl. They answer when the last output does, so the SDKs cannot merge unrelated callers' waits into them: one stalled source would hold all.
The SDKs use the stream `WaitForCredits`. It takes the exits of a receipt, so it needs no read of the source, and it also waits for someone else's manual claim, as `wait_for_settlement` always has.

Browsers have six connections to a server without TLS. The TypeScript SDK therefore keeps three partly filled requests open. When a fourth is due, it aborts the oldest after 250 ms and moves its waits into the new one.

| TypeScript SDK, 3,000 concurrent transfers, client CPU for each, signing included | Without a wait | With `waitForSettlement` | Share of the rate |
|---|---|---|---|
| Release 0.3.0, one run | 0.7 to 1.0 ms | 11.1 ms | 6 to 9% |
| Now, three runs | 0.65 to 0.95 ms | 1.06 to 1.27 ms | 67% |

Both ran at once, against development builds on a saturated machine. The goal was 70%. Without signing, the share is 50%: a credit's receipt has its own Merkle path and exit, so it costs as much to verify as the withdrawal's.
Comparing the exit's bytes instead of decoding it gained no more than the noise, and was dropped. One multiproof for a group's credits is the next step, and is not built.

## Earlier bugs that this must not repeat

| Bug | Rule |
|---|---|
| [A61](../bugs/A61-other-credit-settles-transfer.md) | The gateway and both SDKs compare the whole exit |
| [S13](../bugs/S13-stalled-chain-blocks-other-statuses.md) | A wait holds items of its destination only. At the chain, waits have their own memory budget, so those for a stalled source refuse no operation. |
| [A87](../bugs/S19-A87-lying-destination-answers-for-source.md) | After the source's certificate, a destination's failure or lie gives `UNANSWERED_DESTINATION`, never an error |

A `timeout_ms` above the limit is capped and not refused, because `INVALID_ARGUMENT` from `Submit` would claim that the operation never executes, while an earlier attempt may have.

The [measurements](../network/shared-chain-stream.md#measurements) compare waiting with polling.

**Limit.** A policy that starts to hold an exit during a wait is reported only at the timeout, or when the long poll is renewed after 10 s.

## Independent test

A tester, which was a model, ran waits with altered exits, deadlines, failovers, stalled chains and greedy clients against real processes. It also ran the history checker, and the command line and TypeScript SDK of 0.3.0.
No answer was wrong. It found two faults:

- **A failover over 6 s into a poll ended `WaitForCredits` at 16 s,** whatever its timeout, because the next sequencer starts the poll's 10 s anew. The gateway now registers such a wait again.
- **A greedy client stalled a gateway's connection to a chain.** The transport held a batch's bytes until its last call ended, also those of refused calls. About 200 cancelled waits of 1,000 exits a second, between
  small long waits from other addresses, made another client's withdrawal time out after 16 s. A running batch now counts only toward the chain's own budgets, which refuse instead of blocking.

## The TypeScript SDK's cost of a wait

`npm run benchmark:wait` measures the client's CPU time, with signing, for 3,000 concurrent transfers. Each figure is the mean of ten pairs in one run, on a machine that compilers saturated. Single pairs ranged from 56 to 87%.

| Build | Share of the rate without a wait |
|---|---|
| Before | 64% |
| A credit's leaf is hashed from the exit's known bytes, and a proof reuses the nodes of the previous one | 69% |

**The goal of 70% is still missed.** The reused nodes also speed up the withdrawal's receipt, which lowers the share. The rest of a wait is decoding the credit, encoding its exit for the request, whose addresses are bech32 text, and
a second attempt's timer and abort signal. A multiproof would save only the two hashes that are left.

A later profile, also beside compilers, measured 60%, with pairs from 46 to 74%. Of its samples, verifying credits and encoding their exits took 4% each, and the garbage collector 23%. No change was made, because
none of that size could be told from the noise.
