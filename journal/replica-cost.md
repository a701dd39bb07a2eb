# The cost of a quiet replica

## Problem

At the customer's peak, a chain's three replicas took 2.8 ms of CPU for each epoch of about six items, and the profile was
[flat](sequencer-core.md#the-roofline-of-a-small-epoch).

## Method

`peak --scale 0.2` (60 chains, 3,000 transfers/s) for 12 to 16 s on 8-core AMD EPYC virtual machines, with every check. CPU time is that of
each process, from the third second on. The same executable varied by 30% between runs with the load of the machine's host, so there were two kinds of comparison:

- **Within a run**, each variant runs every third or fourth chain. Chains with under 25 items an epoch count, corrected for their number of items.
  Repeats agree within about 3%. It hides whatever depends on processes sharing code.
- **Alternating runs**, with the load generator's CPU time as the measure of the machine's speed.

## Each change's own gain

| Change | Leader | Both followers | Context switches an epoch | Method |
|---|---|---|---|---|
| The leader applies a small epoch on its main thread | -5%, -3% | | -2 | Within two runs |
| io_uring | -5%, -4% | -21%, -16% | -12 | The same |
