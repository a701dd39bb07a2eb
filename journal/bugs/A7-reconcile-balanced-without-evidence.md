# `reconcile` said `balanced` under a retired key, and after a failed export

Two independent testers, models, found these.

**A retired key.** One chain's export had a rotation of the aggregator's key, and another's had later epochs under the old key. Each
chain compared an export only with what it had read itself, in the order of the arguments.

Now the rotations of all files are collected first, and kept in the state's `rotations.bin`. A checkpoint beyond a rotation's pinned
count fails before it is saved. That is not enough, because a forger can choose a low sequence. So the state also has the registry
version under which each chain's last header was verified. A chain whose version precedes a known rotation is `incomplete`, and
`export --state` repeats its last epoch. That epoch is verified again even if its bytes are the audited ones.

Failing every export that predates a rotation was rejected: an honest auditor's earlier days do.

**A failed export.** A saved state of any age counted as audited. Now a chain without a file in the run is missing. A directory may still hold
an earlier day's file, so `export --all-chains` creates every `.partial` file first, and `reconcile` counts such a chain as missing too.

**Cost.** The audit state gains a key and a file. An older state of a network that has rotated the key is `incomplete` until its next export.

**Tests.** `crates/audit/tests/saved/retired_keys.rs` and `a_day_without_one_chains_export_is_incomplete`.

## After a retest

Another independent tester, a model, broke the first fix in four ways.

| Result | Fix |
|---|---|
| After a rotation, a closed chain without replicas kept the network `incomplete` | `export --all-chains --state` proves its last header with the aggregator's current checkpoint |
| The state stood in for a closed chain at any height | It does so only after that proof |
| The `.partial` file of a skipped chain made a complete set `incomplete` | A `.pending` file with the required height replaces it as the marker |
| A rotation during an export gave a set that was `incomplete` | The run downloads the overtaken files again, up to three times |

The rotations in a deployment's or devnet's registry now count too. An honest export from before one would then have failed `audit`, so that case exits 8.
The tests are in `daily_audits.rs`, and "the files of an export that spans a key rotation reconcile".
