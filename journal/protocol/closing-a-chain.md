# Closing a chain

## Problem

When a member's replicas were gone for good, transfers to it still debited their senders, a sender could not list them, and
every command that asks all chains failed with a retriable error for ever.

## Decisions

**The operator says when a chain is gone.** A timeout cannot tell that from an outage, and a search that succeeded without
a chain that was only restarting would tell a user that a transfer does not exist.

**Closing is a second pause.** These were compared by reasoning:

| Option | Why not |
|---|---|
| A new `RegistryChange` | Every verifier decodes every entry, so the first closing would break each deployed 0.1.0 SDK and `python-checker` |
| Every pause refuses new exits | Transfers to a paused chain are documented to wait and then settle |
| An operator record outside the registry | No order, and no delivery to a chain that missed it |

The 0.1.0 commands never wrote a pause of a paused chain, and its verifiers accept one. The cost is that a chain cannot be closed
while it still runs, to wind down. It can block its sources by policy, which the SDKs check.

**The source refuses, not the checker.** An epoch that was committed just before the closing must still be certified.
The refusal is recorded like any other final one, so reopening the chain executes nothing that was refused.

**A transfer's status still needs its destination.** Answering "certified, not claimed" for a closed chain would take back a
credit that a client has seen. The sender's listing uses a state of its own, which says that the credit is unknown.
