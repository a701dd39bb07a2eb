# H34: two copies of a deployment skip to the same incarnation

**Found by** an independent tester, a model. **Open** after one attempt. `recovery/incarnation_margin_is_reused.py` is its expected failure.

If no node answers, `replace-host` skips incarnations, as [the fix of L10](L10-reused-incarnation.md) describes. Two copies that both did so issued the same one, the replicas refused
the second process, and `accept-loss` timed out. The margin now rises every 10 minutes, so only commands within one interval collide. A random margin was rejected, because the later
replacement would get the lower incarnation half of the time.

A second look found no further fix. Two copies that reach no node share only their clocks, and an operator key has 1,000,000 incarnations, so an interval of one minute would use them
up in two years. The collision loses nothing: the replicas refuse the second process and log why.

A third look considered three more, and built none:

| Option | Why not |
|---|---|
| `replace-host` returns only when its interval has ended | It is sound, but adds 5 minutes on average to every recovery with a new address, to spare a rare one a second command |
| More incarnations for each key | The range is part of the public protocol, and it is what lets a later key replace a stolen one's records |
| The higher credential wins a tie | The later replacement loses half of the ties, and two processes with one incarnation could then be in different quorums, which was L10 |
