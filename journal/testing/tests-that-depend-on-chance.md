# Tests that may depend on chance, and expected failures

After T200, a model ranked the tests in CI that may fail by chance. Another read each with the code that it drives. No limit, workload or seed of a promise's check was changed.

## Changed

| Test | Change |
|---|---|
| The property tests | `.ci/run` sets `PROPTEST_RNG_SEED`. Other runs still draw new cases. |
| `undelivered_exits_are_credited_after_a_key_rotation` failed on about [one schedule in 100](flaky-tests.md#the-version-of-a-backlogs-epoch) | The relayers stay cut off until the destination has certified an epoch with the rotation's version |
| The counters of the seeds with handovers and with recoveries | Up to 12 further seeds run while a counter is 0, as for the plain seeds |
| A live rate above 0, in `operator/registry.rs` and the explorer's overview | They wait for it |

## Left

| Test | Why |
|---|---|
| `spam_is_certified_throughout_random_faults_and_power_losses`, `random_overlapping_faults_break_no_promise` | The 10 s after a power loss are a promise, and H127 is a bug of the product. **A starved machine can still fail them.** The 30,000 exits are constructed: the fault waits for exactly that count. |
| `a_chain_with_a_sick_sequencer_meets_its_deadline` | Its p99 of 10 s is the only check that a chain without relayers settles in time. **A starved machine can still fail it** (H134). |
| The failover at each step | The benchmark holds the claims at the step, and repeats the fault only after a change of leader. The 3 failures in 70 runs were on an earlier build at a load average of 300; a later one passed 205 of 205. |
| An epoch of 3,000 exits | 6,000 rows that are sent at once fall into at most two slots of 10 s |
| A returned, a credited and an expired transfer | The rule alternates for as long as the transfers are sent, and the last expiring one is sent after its validity |
| "had no leader", and the restart at 1,995 ms | Four faults select a replica during the 1.5 s for which the chain is killed. The second test's assertion holds whether or not the restart hits its window. |
| `layouts.rs` | The killed zone has a third of the clients' gateways. The other counts need only 0.5% of a host's CPU, or one throttled period of 20 at a quota of 1%. |
| No change of leader under 32 readers | That is what the test is for. The group starts with its preferred leader, so no handover is due. |
| `paused_server_is_left_once_another_responds_and_an_idle_one_is_kept` | Its 200 ms are no limit on speed: a server counts as silent only if the other answers first, and both are one mock. It passed 30 of 30 runs on three busy cores. |
| Merged submissions | A miss needs a pause of the process in each of 10 attempts, and every attempt checks its results. It passed 30 of 30 such runs. |
| The settlement's duration in `health.rs` | It checks a metric against instants that the test measures on both sides, so load widens the range |
| The simulation's limits in `slow_nodes.rs` and `silent_nodes.rs`, and the rollbacks' counters | They replay exactly on one commit, so a run before CI shows a failure. They bound the product: H141's fix took the first from 57 to 26 s, against 60. |
| Expected failures in CI that raced: A55, S6, S21 | A55 and S21 are fixed. S6's symptom needs only one of 600 copies to be answered, not a copy within a second. |

## Expected failures (T203)

Each case of H18, H117, H123, H128, H129, H210, H211, H216 to H219, H225, H235, F3 and F14 showed its bug once on 8a118d00, and its control passed. CI runs those of H117, H128, H235 and F3, which have no race.
H134's is a simulation, in which the credit takes 13 s. H10's case needs 8 CPUs, and has only its tester's two runs.

H18's old case passed on executables that have the bug. It could pause a checker to which the gateway had never connected, and its 40 epochs ended before the gateway returned to it. It now connects to both first, and observes for 120 s.

## Cases that could not pass (T204)

8a118d00 had repaired the three cases. `harness/lying_replica.py` still omitted the last byte of each error, so a gateway saw only malformed replies. With that byte, its eight cases of S18, S19, A86, A87, H113 and H114 pass.
Two cases build an example in a namespace without a network, so `scripts/test-system` fetches the dependencies first.
