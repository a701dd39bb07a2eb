# S14: many clients delay a large withdrawal

**Found by** an independent tester, a model, with `hub/many_clients_starve_large_withdrawal.py`.

Beside 20 clients that exhausted the exit quota, a withdrawal of 1,000 outputs had no receipt after 75 s. An equal share covers it in 42 s.

**Cause.** A reservation counted the other clients' exits only once it was the first. So each of the 20 turns before it let every client make 250 exits.

**Fix.** A reservation counts from when it was made. Each holds the counts up to the next one's creation, and the queue their sum, so an exit updates two maps whatever the queue's length.

The script's withdrawal now takes 42.0 s.

A later tester showed with `hub/small_withdrawals_starve_large_one.py` that the client's own small withdrawal left too little of its reservation, so the large one was queued again, for ever.
A reservation now keeps the size of the largest refused withdrawal until its client has made as many exits. A turn can thus take up to twice its size.

**Limit.** The wait is that of an equal share, so it grows with the number of addresses.

**Tests.** `large_withdrawal_waits_only_until_an_equal_share_covers_it`, `small_withdrawal_leaves_its_clients_reservation_to_the_large_one` and `exits_during_a_removed_reservation_count_only_for_earlier_ones`.
