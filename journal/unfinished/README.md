# Unfinished fixes

These patches are drafts for the bugs in their names. None has passed `.ci/run`. Apply one with `git apply --3way`, finish it, and delete it.

| Patch | State |
|---|---|
| `A37-A38-H43.patch` | Also has H18's map read. The scripts pass, but A37's part breaks two `formats::upgrade` tests and one of `listings`. It lacks lints and documents. |
| `A51-H15-simulation.patch` | Also has A50, and stricter checks for the simulation. Two tests fail. |
