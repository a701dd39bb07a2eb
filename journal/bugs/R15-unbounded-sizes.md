# R15: sizes without a bound

**Found by** models that read the code or earlier measurements. Each figure is from one run on a busy machine.

| Suspicion | Attempt | Result |
|---|---|---|
| A store's response | `storage/endless_store_response.py` | **Shown:** a replica read all of 1 GiB, as an error page and as a range. It now reads the requested range and 64 KiB more. Test: `an_oversized_response_is_not_read_to_its_end`. |
| A TypeScript message | A local server sent 256 MiB as one response, and as one stream message | **Shown.** The SDK now refuses over 80 MiB, as Rust's does, at the cost of one more stream for each response. Tests: `an oversized response is refused` and its twin. |
| `claim_batch` | `claim` with 20,000 positions, each a bundle | Not shown: all were credited in 6.2 s, with 268 MiB. Its memory follows the caller's own list. |
| 1,024 large log entries | A follower was paused for 45 s under 1.3 million exits, and then applied the backlog of about 700 entries | Not shown: its peak was 95 MiB, and the leader's 132 MiB. openraft still loads up to 1,024 entries at once, and has no setting for that. |
| 1.6 to 2 MiB an hour for each replica | `peak --scale 0.007 --rate 100` for 40 minutes with `b6a1e23`, which is six chain replicas | Not settled. From minutes 20 to 25 until 35 to 40, three replicas' anonymous memory fell by 0.3 to 0.4 MiB and three rose by 0.2 to 1.2 MiB, a mean of 0.9 MiB an hour. The largest had 26 MiB. The run failed its checks, because other programs filled the disk in minute 9 and an aggregator replica exited. |
| 18 to 24 GiB in `skew_clocks` runs | `peak --scale 0.04` for 60 s, with 45 nodes | Not caused by wrong clocks. The peak PSS was 252 MiB without that fault, 719 MiB with an offset of 6 hours, and 741 MiB with one of 2 ms. So it comes from running the nodes inside the benchmark's executable. 10 MiB more for each of 912 nodes would be 9 GiB, about the unexplained amount. |

The three tests failed without their fixes.
