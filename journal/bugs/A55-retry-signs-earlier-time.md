# A55: a retry signed an earlier time

**Found by** an independent tester, a model (`clients/second_worker_signs_earlier_time.mjs`). A first fix narrowed it from 60 s to 1 s, and [the second](#the-chain-extends-the-refusal) closed it.

A long-running client signed a retry with an earlier `valid_until_ms` than another client's first attempt. The retry got a final error, and the id then settled. With `--funded`, a funded wallet's retry got the old refusal.

**Cause.** Since the fix of A29, both SDKs signed from a checkpoint that they had read up to 60 s earlier.

**Fix.** If the caller gives the id, they sign from a read that started at most 1 s ago. A gateway's read is linearizable, so that checkpoint is at least as late as any that another client had by then.
Rust's `withdraw`, `transfer` and `issue_token` keep the cached one, because they sign again after a refusal.

**Why the last second needs a read for each signing.** Suppose that client B signs without a message. Take two runs that differ only in that, in the second, a new checkpoint appears after B's last read
and client A signs from it. B signs the same time in both. Making A wait until B's reading has aged out does not help: A's own reading is then too old for the same reason.
So at least one of any two signings must take a round trip, and no client knows that it is the retry.

**Attempt, undone.** A developer, a model, made TypeScript's `signAction` use only a read that started after the call. Each figure is from one run on a devnet.

| | Reading of up to 1 s | A read for each signing |
|---|---|---|
| `clients/immediate_retry_signs_earlier_time.mjs` | Fails | Passes |
| A loop signs 4,000 given ids | 1.1 s | 406 s, because a gateway spaces its reads by 100 ms |
| `submitBatch` of those | 4,000 receipts | 2,949 receipts and **1,051 `EXPIRED`** |
| A signs an id twice, and then B | B's time is 1 ms earlier | The same |

So it breaks a program that follows the documents of 0.2.0, and still leaves a case. Without the gateway's spacing, a round trip of 100 ms would do the same.

| Other option | Why not |
|---|---|
| A budget of reads, and then the cached reading | The bug needs a client that has read within a second, which is usually one that signs continuously and has no budget left |
| `submit` signs again after a refusal | It has no key. The caller would also not know the later time, and could take its own signing's `EXPIRED` for the id's. |
| The chain's refusal covers later times | It would refuse the strictly later signing that the API documents |

**Cost.** A client that signs given ids makes up to one `GetNetworkInfo` a second, and a signing may wait for it. While the aggregator is down, such a signing fails as retriable at once instead of after a minute.

**With the key.** TypeScript now has `submitWithRenewal`, as Rust has. It signs again after a refusal, from a new read, so that refusal covers every earlier signing. That script passes with `--renewal`.
These ways to make a plain `submit` do that were weighed by reading, and not built:

| Option | Why not |
|---|---|
| `submit` remembers the signer of `signAction` | A program that stores the signed bytes and crashes would get a final error for them, while a signing that it does not know is in flight. That is the same bug. |
| It renews with a guard that is always false, so the renewal cannot execute | The chain would answer every repeat with `PRECONDITION_FAILED` instead of the real cause |
| Round the time to 10 s, and read only near a boundary | That evades the argument above, but another client's second signing is then later than a retry for 10 s instead of 1 s |
| A flag in the request makes the chain extend its record to a lifetime from now | Exact, and needs no key. It seemed to change the packed stream too. |

## The chain extends the refusal

Since [signed answers](../product/signed-answers.md), an SDK sends every refused operation again in `ConfirmOperation`, so only that call needed a field. The SDK reads the latest checkpoint after the refusal,
and asks the chain to refuse the id up to that time plus the lifetime. No earlier signing can be later. If one has executed meanwhile, the answer is its receipt. The chain's signature covers the field, so a gateway cannot drop it.

| Question | Choice | Why |
|---|---|---|
| Which signings? | Those whose time this client chose for a given id | An offline signer with a shorter lifetime follows the documented "strictly later" rule. An extension would refuse each of its retries, and each refusal would extend the record again. |
| Who picks the time? | The client | The sequencer's confirmed time may be seconds old, if a gateway has forged the first error |
| How far? | At most 5 minutes past the signing's own time | The call needs no key, so whoever has seen a refused signing can block its id. Without a bound, one old signing would do that for ever. |
| And `EXPIRED`? | It gets a record too | The other signing expires up to a second later |

**Cost.** One shared read of the checkpoint for such a refusal, and one before the client's next signing. Without the latter, two workers that retry an id in turn could refuse each other for ever.

**Not covered.** A signing that another process has stored, whose error is about its own time as documented. And a forward step of checkpoint time by over 5 minutes within that second.

**Tests.** `a_running_client_signs_a_retry_with_no_earlier_time_than_another_client` for the first fix. For the second: that script, `a_final_error_of_a_retry_covers_another_clients_signing_from_a_later_checkpoint`,
its namesake in TypeScript, and `a_confirmation_extends_a_new_recorded_or_expired_refusal_up_to_the_limit` in the simulation.

## Still open: a lying gateway

A checkpoint's signature does not say that it is the latest. A gateway that repeats one which is 3 s old makes the retry and its `refuse_until_ms` earlier than the other signing.
In `clients/stale_checkpoint_shortens_refusal.mjs`, `submit`, `submitWithRenewal` and `buttonwood transfer` each got a final `INSUFFICIENT_BALANCE`, and the id then had a receipt. No fix was tried.
