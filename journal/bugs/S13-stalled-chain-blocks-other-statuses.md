# S13: a stalled chain blocks other statuses

**Found by** an independent tester, a model, with `isolation/stalled_chain_blocks_other_statuses.py`.

About 125 statuses of large withdrawals that waited for one stalled chain made other such statuses `OVERLOADED`. Since the fix of [S12](S12-waiting-results-uncounted.md), all shared one admission key.

**Fix.** A status counts all of its outputs toward the destination of its first unanswered one, and moves them on when that is answered. So waiting statuses
fill only the share of the chain for which they wait, and their memory is still bounded.

**Cost.** While it waits, a status of 1,000 outputs to one chain counts up to 3,000 items there, so it needs item limits of 6,000.

**Test.** `wire::statuses_that_wait_for_a_stalled_chain_leave_the_shares_of_other_chains`.
