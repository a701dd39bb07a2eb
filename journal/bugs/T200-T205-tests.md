# T200, T201 and T205: faults of the tests

Independent testers, which were models, reported these.

| Id | Fault | Change |
|---|---|---|
| T200 | `the_python_checker_agrees_on_real_and_mutated_epochs` required that random mutations of live epochs reach 32 causes. "returned as expired" needs 1 mutation in 228, on 3 to 6 of about 35 witnesses, so it was missed in an estimated 1 to 8% of runs. | `witness_rules.rs` constructs a violation of each rule from one valid witness, asserts the cause of each, and compares Python's verdict. It adds two rules. The live test keeps all its mutations and comparisons. |
| T201 | The fixtures of 0.1.0 to 0.3.0 were edited in 18 commits | They are restored from the releases' commits, and `fixtures/superseded.txt` lists what no longer holds. Of the schema's lines, 101 had moved to another crate, 91 were messages between nodes, and 11 were renamed or versioned. All 96 samples are of messages between nodes. The rewritten witness samples differed only in their version byte. No `.tar.xz` had changed. |
| T205 | Thirteen fresh seeds failed on three faults of the simulation: a refusal from after a recovery's cut had no cause in any export (A211), a probe paid a blocked wallet, and a finalization waited for a partition that waited for it | The tester's patch for each |
