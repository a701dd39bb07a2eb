# A repeated `replace-host` ignored a corrected argument

**Found by** an independent tester, a model, with `deployment/replace_host_ignores_arguments.py`.

**Symptom.** The command was repeated with another `--public-address`. It exited with 0 as a repeat, and changed nothing.

**Cause.** After a rename, only `--address` identified a repeat.

**Fix.** All addresses must be those of the last replacement. Otherwise the old name is an unknown host, and the error lists the present ones.

**Test.** The test of a dead host's replacement in `hosts.rs`.
