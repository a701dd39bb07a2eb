# S14: many clients delay a large withdrawal

**Found by** an independent tester, a model, with `isolation/many_clients_starve_large_withdrawal.py`.

Beside 20 clients that exhausted the exit quota, a withdrawal of 1,000 outputs had no receipt after 75 s. An equal share covers it in 42 s.

**Cause.** A reservation counted the other clients' exits only once it was the first. So each of the 20 turns before it let every client make 250 exits.

**Fix.** A reservation counts from when it was made. Each holds the counts up to the next one's creation, and the queue their sum, so an exit updates two maps whatever the queue's length.

The script's withdrawal now takes 42.0 s.

A later tester showed with `isolation/small_withdrawals_starve_large_one.py` that the client's own small withdrawal left too little of its reservation, so the large one was queued again, for ever.
A reservation now keeps the size of the largest refused withdrawal until its client has made as many exits. A turn can thus take up to twice its size.

The same tester's `isolation/unfunded_reservation_blocks_client.py` renewed a reservation of the whole burst with overdrafts, and so stopped a busy client beside an idle quota. Reservations now end 5 s after
one has refused a withdrawal while the bucket was nearly full. Checking the balance first was rejected, because a funded wallet can also arrange to be refused.
Such a party can still hold back a busy client for about 5 s after each burst's worth of that client's exits, if the burst is no larger than one withdrawal.
Test: `renewed_reservation_ends_only_if_it_has_kept_a_nearly_full_bucket_unused`.

**Limit.** The wait is that of an equal share, so it grows with the number of addresses.

**Tests.** `large_withdrawal_waits_only_until_an_equal_share_covers_it`, `small_withdrawal_leaves_its_clients_reservation_to_the_large_one` and `exits_during_a_removed_reservation_count_only_for_earlier_ones`.

A further tester's `isolation/deadline_starves_second_large_withdrawal.py` showed that this deadline also ended the reservations behind one that was then used. An honest client that needed over 5 s
of refills got no receipt in 170 s. A used reservation now clears the others' deadlines. Test: `used_reservation_passes_no_deadline_to_the_next`.

With that fix, the script's longest gaps were 84, 87, 94 and 120 s, against 60, 60 and 62 s before the deadline existed. Another client's share could empty a nearly full bucket,
and the first reservation then ended before the refill.

The deadline now counts only lost refills: each exit moves it by the time that its refill takes. Clearing it whenever the bucket is not nearly full was rejected, because a few small
withdrawals would then keep an unfunded reservation beside an idle quota. The longest gaps of six runs were 57, 63, 67, 67, 78 and 78 s, and the unfunded script's busy client waited 6.1 s.
Test: `reservation_outlasts_another_clients_share_of_a_full_bucket`, which was the expected failure.

That fix had a regression, which an independent tester, a model, showed with `isolation/light_clients_extend_unfunded_reservation.py`: steady small exits moved the deadline of an unfunded wallet's
reservation, and another client was refused for 84 s instead of 6. **That is open.**

Letting exits move it by at most one burst cut those 84 s to 9.5 s, and was undone. Another tester's `isolation/light_clients_starve_funded_withdrawal.py` then showed a funded withdrawal without a receipt for 195 s,
against 73 to 85 s, and the deadline script had a gap of 108 s. With light clients at 80% of the quota, a withdrawal of the whole burst starved under both rules, in one run each.
An idea is to restart the deadline whenever the bucket reaches a new maximum. Expected failure: `known_issue_s14_steady_exits_do_not_prolong_an_unused_reservation`.
