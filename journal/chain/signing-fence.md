# What was signed before a rebuild or a recovery

**Problem.** A chain keeps two things outside its certified epochs: its refusals and its policy's version. A rebuild from exports loses both, and a recovery also loses the authority's later operations.
Testers replayed old messages, and so paid twice (L208) and lifted blocks (S202).

A policy update has a version, so a jump to the time in milliseconds voids every old one. An operation states only when it expires, and not when it was signed.

| Option for operations | Result |
|---|---|
| `rebuild` waits until 6 minutes after the last certificate | It covers the same signings as the fence, and adds up to 6 minutes to the outage. Rejected by reasoning. |
| The chain answers retriably to each signing that expires within 5 minutes of the loss | Chosen. A new signing of the default lifetime passes at once. |
| Likewise with a final error | A payout's rows, which are signed for 3 minutes, would fail instead of waiting |
| Also hold each signing that expires over 5 minutes from now | No gain: a month-old signing enters that window in the end, and then equals a new one bit for bit |
| Put the refusals into exports | Not built. It would cover long signings, because a refusal is reported only with a certificate, and exports must reach the last one. It needs a new call and a new version of the export, and old exports would still need the fence. |

After a recovery, only the authority's rules are fenced. A payment from after the cut is meant to be sent again, and pays once.

**What is left.** A signing with a lifetime above 5 minutes, such as a prepared one. Without its refusal, nothing that the chain holds tells it from a new signing.

A plain `restore` of all three replicas raises no fence, because it cannot know that its two peers are restored too. A chain that an earlier executable has rebuilt keeps its low policy version.
