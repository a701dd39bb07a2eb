# H242: a slow signer made a payout's rows expire

**Found by** a tester, which was a model.

**How it showed.** With 7 s for each signature, a run ended with `EXPIRED`.

**Cause.** Up to 64 operations got their `valid_until_ms`, and then queued at a signer that serves one at a time.

**Fix.** `SigningWindow` admits an operation before it gets its time. The window starts at one, widens after each signature of under 5 s, and narrows after any other.

**Cost.** The first signatures of a concurrent signer do not overlap.

**Test.** `no_operation_uses_up_its_lifetime_at_a_serial_signer`, `payouts/payout_slow_signer_expires.py`.
