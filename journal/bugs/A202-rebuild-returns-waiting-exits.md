# After a rebuild from exports, every waiting returnable payment was returned

**Found by** an independent tester, a model, with `recovery/rebuild_returns_waiting_exits.py`, which is also the test.

**Symptom.** The exits came back as `unaccepted_token` before the authority could set the policy.

**Cause.** `rebuild` replaces the lost policy by one that accepts no token, which only held exits before returns existed.

**Fix.** That policy holds returnable exits, as a block of their source does.

**Cost.** At first, every policy without a token held them, which was [H254](H254-empty-token-list-stops-returns.md).
