# H208: a refused TypeScript batch exhausted its connections

**Found by** a tester, which was a model.

**How it showed.** 10,000 refusals opened 14,000 connections, and delayed other payments by up to 42 s.

**Cause.** Each refusal was confirmed at once, on a connection of its own.

**Fix.** A client runs at most 200 confirmations for each chain. If one times out, those that are queued fail with its retriable error.

**Cost.** A refused operation's confirmation has its own `timeoutMs`, after its time in the queue.

**Test.** `confirmation-queue.test.ts`, `clients/refused_batch_exhausts_connections.mjs`.
