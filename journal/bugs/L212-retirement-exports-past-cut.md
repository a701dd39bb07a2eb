# `export-retirement` refused exports that ran past a recovery's cut

**Found by** an independent tester, a model, with `recovery/retirement_from_exports_past_cut.py`, which is also the test.

**Symptom.** The only copy of a lost member's history was an export from after the cut. It gave `RETIREMENT_FILE_UNUSABLE`, so nothing could be refunded.

**Cause.** The command executed every exported epoch, also those above the chain's final header.

**Fix.** It stops at that height, and requires that header there.

**Cost.** None.
