# Unfinished fixes

These patches are drafts for the bugs in their names. None has passed `.ci/run`. Apply one with `git apply --3way`, finish it, and delete it.
