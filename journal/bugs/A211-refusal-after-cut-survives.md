# A refusal from after the cut survived a recovery

**Found by** an independent tester, a model, with `recovery/refusal_after_cut_survives.py`.

**Symptom.** A signing got `WALLET_BLOCKED` although the recovery had discarded the block. The manual said that it had not happened.

**Cause.** The page was wrong. A refusal has no height, and the chain keeps it: its sender may have paid again under another id.

**Fix.** The page says so. The script now requires the same final error for that signing, and a receipt for a later signing of the id.

**Cost.** None.
