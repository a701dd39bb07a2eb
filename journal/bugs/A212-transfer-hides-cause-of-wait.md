# A212: `transfer` hid why it waited

**Found by** a tester, which was a model.

**How it showed.** It did not name a paused or closed destination, and missed a later change of policy.

**Cause.** It read the status once, before its wait.

**Fix.** It reads the status every 2 s during the wait, claims an exit that no relayer will deliver, and after a timeout names each paused or closed destination.

**Cost.** One read every 2 s, for a transfer that takes that long.

**Test.** `clients/transfer_hides_cause_of_wait.py`. No test covers the later change of policy.
