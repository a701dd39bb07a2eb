# Paced returns

[The mechanism](../../docs/delivery.md#postponed-exits). A model wrote it, and another reviewed the design.

## Problem

Testers found six ways in which returns delayed or stranded other exits (H201 to H206). "Postponed" meant three things: the filter refuses the exit, the budget of returns is
used up, or the time is unknown. The source kept that in three forms, the destination had two budgets, and three messages each had their own routing. One of them was sent only once.

## Options

Only the last was built.

| Option | Result |
|---|---|
| A patch for each find | Rejected. Each added an exception to the routing or to the flags. |
| The destination answers a notice with the ranges that it has postponed, and the source paces those | Rejected. The source cannot see wallet states, so only the destination knows which exits wait, and a failover loses that. The source then has to pace an accepted exit, or send the whole backlog again. Unblocking a wallet changes no filter, so its exits would still expire behind the budget. |
| Refused exits wait in the destination's sequencer, and the window paces the source | Rejected. The destination would hold thousands of exits for each waiting source, and after a change of the filter they would fill the window. |
| The source halves its rate at each loss, with no message | Rejected. Its constant overshoot counts as waste, which suspends the pair's other bundles. |
| The budget covers only exits that the *policy* refuses, and the source paces those | Chosen. The source can tell them by itself, after any failover. |

The budget never protected a destination against exits that its policy accepts. A sender can send those without the flag, at its whole quota, and even a blocked wallet is credited.
So they now count against that quota whether they are credited or returned.

## What was easy to get wrong

- A postponed exit has no filter id of its own. `held` now covers it, so the code that releases held exits, repeats its notices and survives a failover serves both, and the stored format is the same.
- The first budget let a source take whatever left one second's worth. A test with three greedy sources gave an honest one 0 of its 500, because their unused bursts were larger than that reserve. The reserve is now the sum of all bursts.
- A missing postponed exit may only have been beyond the budget. Counting it as a loss would penalize a relayer and pause the pair's other repeats, and ignoring it would let a relayer drop such exits for ever. It moves only the postponed exits to the next relayer.
- The delivery tests read a sequencer's late pairs outside the simulation, where the clock is the real one, so no age ever grew. The mock chain now samples them inside.
- The simulation's random runs had no claim policy at all. Those with spam now set a minimum, and half of them remove it again. The budget is 2,000, 50 or 2 by seed.

## Cost

- A return of an accepted exit stores a claim and an exit, at up to the source's quota instead of 2,000 a second.
- A backlog of returns that is 12 s old makes `status --check` fail, so one wallet can cause that.
- A pair starts at 100 returns a second, until its first acknowledgement.

## Tests

`returns.rs` in `crates/relayer/tests/delivery` runs the real source, destination and routers under failovers, changes of the filter and five states of the gateways. It requires each accepted
exit's credit within 12 s, the end of each returnable one, a report of each old one, and few repeats. The earlier code failed it.
