# A31: a repeat said that a settled output waited for a claim

**Found by** an independent tester, a model (`clients/repeat_reports_settled_as_waiting.mjs`), with the destination stopped.

**Cause.** If the status could not be read, `transfer` printed what follows from the receipt alone as the current state.

**Fix.** Such an output's `waiting_for` says that it is unknown, and that the destination may have credited it. Its stage stays `exit_certified`, which the receipt proves.

**Test.** `a_repeat_does_not_guess_what_an_output_to_a_silent_destination_waits_for`.
