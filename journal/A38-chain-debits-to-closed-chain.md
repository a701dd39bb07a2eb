# A38: chain debits to closed chain

**Found by** an independent tester, a model. **Open.** Its expected failures: `history/closed_chain_debited.py`.

At the fixed cadence, a chain that `close-chain` did not reach debits a withdrawal to the closed chain for some seconds more.

**Cause,** by reading. The sequencer learns of the change only with its next certificate.
