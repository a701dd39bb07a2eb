# A13: `status` misses an undelivered exit, and blames an honest chain

Independent testers, which were models, found both.

## Held exits hid an undelivered one

Without relayers, 150 epochs of exits below the destination's minimum kept `status --check` healthy for all of 60 s. A probe examined
one epoch in each survey. It now continues for 2 s, and the script's exit is reported after 14 s, as without the held exits.

Rejected: sending the policy to the source, whose answer no proof would cover.

Cost: a survey can take 2 s longer. While no relayer reaches a source, held exits that arrive faster than a gateway verifies them
would still delay the report. The chains without a relayer are reported regardless.

Test: `health::held_exits_do_not_hide_a_later_undelivered_one`.

## An honest chain was `refused`

Under a slow aggregator, pipelined submissions overtake each other. The sequencer ignores the resulting `NotNextHeader`, but the
aggregator recorded it, with the text of a fork. It now records that error only for a header at the next height. By reading, a delayed
call's `AlreadyStored` had the same effect, so that is shown only once the chain is late.

Rejected: showing every refusal only once the chain is late, which would delay the report of a real fork by 12 s.

Cost: a chain that runs other software and only ever skips a height is `behind`, not `refused`.

Tests: `status_has_the_refusal_of_a_fork_but_not_of_a_header_that_overtook_its_parent` and
`status_has_the_refusal_of_an_old_header_only_once_the_chain_is_late`.
