# H18: a listing and a cut link delay settlement

Independent testers, which were models, found both.

## `ListUnclaimedTransfers`

`isolation/map_read_stalls_sequencer.py`. Each call copied every unflushed node of one source's nullifier set under the state's lock. It now copies only the paths of the positions that it asks about, at most 16,384.

Tests: `a_copy_omits_the_gaps_of_other_positions` and `a_copy_has_the_gap_of_each_of_its_positions`.

## A cut link between a source and one relayer

`delivery/relayer_link_cut.py`. Only rescans found the exits. Every third asks the same relayer, and an idle destination waits 10 s longer, so credits took up to 14 s.

A relayer now tells its destinations the sources to which it has had no connection for 1 s. A destination starts a rescan at once, and three rounds ask other relayers.
Two that credit exits replace the relayer, as before. Moving at the report was rejected: a dead or lying source would move every destination.

Cost: one more connection for each sequencer, and one early round at most every 20 s. The relayer notices a silent link only after 7 s, so the delay is still about 8 s.
A source that is cut off again within a minute waits for the ordinary rescans.

Test: `a_cut_link_between_a_source_and_the_primary_relayer_delays_no_exit_by_10_s`.
