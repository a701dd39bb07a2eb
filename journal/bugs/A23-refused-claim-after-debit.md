# `transfer` exited 3 when a policy refused its claim after the debit

An independent tester, a model, repeated a debited transfer after its destination had blocked the source. It exited 3, and was credited later.

The cause and the fix are those of [the final error after a debit](A1-final-error-after-debit.md).

**Test.** The end of `a_local_refusal_of_a_given_id_is_not_final`.
