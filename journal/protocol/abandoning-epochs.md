# Abandoning epochs

## Problem

A chain commits an epoch before a checker sees it. The holder of a stolen aggregator key can have it commit a claim under a
forged checkpoint. If the key is rotated before that epoch is certified, no checker attests it or, in effect, any later
one. In the simulation, release 0.1.0 certified nothing in the 120 s after the rotation.

## Options

| Option | Result |
|---|---|
| Apply only certified epochs, and keep the others as overlays | Nothing to undo, but every flush, snapshot and index would lag by up to 16 epochs, for an event that may never happen. Not built. |
| Keep an undo log of the store's rows | A read before each write on every replica. Followers now write balances without reading them. Not built. |
| Truncate by one command, and let the sequencer replay through its draft | A failover between the two leaves operations that were reported `COMMITTED` in no epoch, and needs a replicated queue. Not built. |
| **Undo from the archive, and replay inside the same command** | Chosen. It costs nothing until it is used. |

A witness holds every map entry that its epoch changed, so executing it on its own pruned state gives the entries before and
after. The ledger's rules can be inverted, and the indexes' keys follow from the record. A test compares every row of the
store after rewinding with the rows that it had at that height. The same code brings a restored chain back to a backup's cut.

## Traps

- **The reply was lost.** The epoch may have been certified just before the rotation. The sequencer therefore reads the
  aggregator first, and starts again from its answer in both cases.
- **The old header is still in transit.** It is signed, and arrives after its replacement is certified. The aggregator would keep
  both as evidence of equivocation, for ever. A header that was sealed before the current key is now refused without being
  evidence. Requiring valid attestations for evidence was the first idea, but two signatures alone do prove a lie.
- **A forged sequence can lie in the new key's range,** where the error is an invalid signature and not a missing path.
- **A forged delivery moves the source's cursor.** Rewinding lowers each cursor to the start of the source's open gap.
- **A forged exit can have a range that no epoch yields.** The draft took it, and every replica would fail to apply it. A claim
  proof with such a range is now invalid.
- **Refusals stay.** An extra record only keeps an operation from executing, and the sender can sign it again.
- **The archive is append-only,** so the old records stay as unreferenced bytes, at the same offsets on every replica.
