# R16: observations that were never traced

Models saw each once, in earlier runs whose logs are gone. None showed again. These attempts used two chains on a busy machine, so they do not rule out a cause that needs 300.

| Observation | Attempt | Result |
|---|---|---|
| 12 s without certificates during a backup | Three backups in a row, under load on both chains | The longest gap between receipts was 0.1 s. The original run had 300 chains and the trial restores on one machine. |
| No sequencer for 20 to 40 s after a handover | 25 planned stops of the leader, half under load, each followed by its return | The longest time without a leader was 0.08 s. The original chain was halted by [L1](L1-move-discards-log-tail.md), which is fixed; a halted chain was not tried. |
| 32,583 `UNAVAILABLE` in one run | The same runs | No call failed for good. The client retries, and did not count single errors. |
| A 270 s hang after a load | `one-source --scale 0.1 --duration-s 10` with seeds 1 to 5 and `b6a1e23`, about 350,000 rows each. Seeds 3 to 5 were repeated because the disk was full at their first start. | Not reproduced: each run passed, and ended after 28 to 33 s. The benchmark's audit now fails after 3 minutes with its cause. |
