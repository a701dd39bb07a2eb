# Unfinished fixes

These patches are drafts for the bugs in their names. None has passed `.ci/run`. Apply one with `git apply --3way`, finish it, and delete it.

| Patch | State |
|---|---|
| `A51-H15-simulation.patch` | Also has A50, and stricter checks for the simulation. Two tests fail. |
