# A retired chain that was gone moved every later recovery back

**Found by** an independent tester, a model, with `recovery/retired_chain_holds_cut_back.py`, which is also the test.

**Symptom.** No source had the last header of a retired chain. `assemble-backup` exited 0 at the last cut before its loss, however old.

**Cause.** It required the header of each of the operator's chains, although `deploy backup` and `accept-loss` exempt a retired one.

**Fix.** A retired chain holds no cut back, and does not make the backup incomplete.

**Cost.** None.
