# Baseline

Commit `8bdf2a96d88600f6b2f62089dc01cce523978a1f` is the first that was run from start to
finish: the demo from a fresh clone, and the customer's peak.

    buttonwood-bench generate --scenario peak --seed 1 --output-directory peak
    buttonwood-bench run --trace peak --output-directory result

300 chains, 900 replicas, 2 million wallets, 899,444 transfers in 60 s (15,000/s), on one 32-core AMD EPYC
VM. Compilers kept the other cores busy (load average about 100), with the run at a higher scheduler weight.

| Figure | Value |
|---|---|
| Outcomes | 890,590 settled, 8,854 never claimed by the trace, 0 rejected, 0 unfinished |
| Checks | Every balance right, all 300 audits passed, 0 violations, 0 missed deadlines |
| Latency | p50 178 ms, p99 419 ms, maximum 626 ms; the worst chain's p99 501 ms |
| Cores | Chains 11.0, gateways 1.0, checkers 0.6, relayers 0.6, aggregator 0.5, load generator 0.7 |
| Memory | 6.8 GiB PSS (18.2 GiB of RSS, which counts the shared executable 912 times) |
| Disk | 12.3 GiB written |
| Start | 3.5 s |

**What failed first.** Two earlier runs of the same code settled only 38% and 81% of their rows. They ran
under `nice -n -15` beside the compilers, and `/proc/PID/schedstat` showed the load threads waiting 16 s
for each 1 s that they ran. The kernel's autogroups share the CPU between terminal sessions and ignore
`nice` across them, so the 913 processes together got 7 cores. No promise but the deadline was broken.

## On a quiet machine

Three runs of `peak` (seeds 20 to 22), alternating with `0a8e2d7`, on a machine that ran nothing else:
p99 256 to 262 ms, the worst chain's 264 to 288 ms, 15.9 to 16.6 cores, and 6.7 to 6.8 GiB PSS.
