# `transfer` claimed its outputs one after another

An independent tester, a model, saw 4 outputs take 4 epochs at the fixed cadence. Since [each output is followed separately](A17-one-output-decides-for-others.md), they take one.

**Test.** `a_destination_that_is_down_prevents_no_claim_on_another`, whose first output cannot be claimed.
