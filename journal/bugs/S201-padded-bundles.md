# S201: padded bundles filled a destination's memory

**Found by** an independent tester, a model, with `isolation/padded_bundles_fill_destination_memory.py`: over 1 GiB in 16 s.

**Cause.** A window counts exits, and a bundle of one exit could have a proof of 750 kB.

**Fix.** A bundle with more hashes than its exits can need is invalid. So a unit of the window holds under 1 KiB. The sequencer then grew by 3 MiB.

**Cost.** None.

**Test.** `the_bytes_of_a_decoded_bundle_stay_within_a_constant_of_its_credit`.
