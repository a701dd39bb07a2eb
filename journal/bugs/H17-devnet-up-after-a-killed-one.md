# H17: `devnet up` failed after a killed one

**Found by** an independent tester, a model (`clients/devnet_up_after_kill.py`). It waited 120 s for no nodes.

**Cause.** The killed command's supervisor still held the lock, so the second command only waited for that one's nodes.

**Fix.** It also watches the lock, and starts a supervisor if the holder exits.

**Test.** `devnet_up_starts_the_nodes_if_the_supervisor_that_it_waits_for_exits`.
