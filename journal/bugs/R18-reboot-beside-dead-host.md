# R18: a reboot beside a dead host, and two smaller suspicions

**Found by** models that read the documents and the code.

| Suspicion | Attempt | Result |
|---|---|---|
| A group stops if one host reboots while another is dead | One of three hosts was killed, and a second killed and started with a new supervisor | **Shown, and stays.** Calls got a retriable `UNAVAILABLE` that names the missing replica, and settled 1.4 s after it returned. A rebooted replica cannot tell its disk from an older copy, so with only one peer it could drop committed entries ([restart gate](../replication/restart-gate.md)). |
| Two faults within 5 s delay a handover | The leader was paused six times, each 1 s after the previous one had resumed | The successors took 0.6, 1.1, 1.8, 1.8, 1.7 and 2.2 s, including polling, and no transfer failed. That is within an epoch, and was left. |
| `watch_syncs` sleeps for zero | Reading | It does without congestion, but each pass of its loop also waits for a stall or for its backoff, so it does not spin |
| 8b0e1af has no test | `an_attempt_queues_one_timeout_however_long_its_result_is_unread` | It fails without that change, with three queued timeouts instead of one |
