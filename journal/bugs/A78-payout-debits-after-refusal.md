# A78: a payout kept debiting rows after its destination refused them

**Found by** an independent tester, a model (`payouts/payout_debits_after_refusal.py`). The destination blocked the source 3 s into a run of 40 s, and 270 of 400 rows were debited over 15 s later.

**Cause.** A run checked the policies only at its start.

**Fix.** It checks before each withdrawal, with the client's cache of 10 s. A final refusal stops that batch, the other batches continue, and the run exits 4. The script then shows no late debit.

**Cost.** One policy read for each destination every 10 s. A destination that is down delays a withdrawal by up to 1 s in that time.

**Not covered.** If the policy cannot be read within 1 s, the run continues on its earlier reading, as before. Stopping would end a long payout at each election of a destination. A refused exit stays claimable.

**Test.** `a_running_payout_stops_once_its_destination_blocks_the_source`.

**A second case.** An independent tester, a model, showed that a failed read ignored the last policy that the run had read: 100 rows of a refused token were debited once the destination stopped answering. The client
now keeps each destination's last policy beside its last reading, and the run applies that whenever a read fails or is skipped. Test: `payouts/payout_forgets_refusal.py`, in CI, which showed no debit afterwards.
