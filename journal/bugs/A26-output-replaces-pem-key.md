# An output file replaced a TLS key that followed its certificate

An independent tester, a model, lost the key of a combined PEM file to `--output-file`.

**Cause.** Only the first 256 bytes were searched for a key. Now the first 1 MiB is.

**Test.** `client_commands_use_the_deployment_and_keep_a_tls_key`.
