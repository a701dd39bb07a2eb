# A wrong network was retriable, and an output file replaced a backup's manifest

Two independent testers, models, found these.

| Result | Cause | Fix |
|---|---|---|
| Over self-signed TLS, TypeScript's `Client.connect` to another network timed out with `UNAVAILABLE` | Connect wraps an error that `fetch` throws | `connect` unwraps `WRONG_NETWORK`. Later calls do not, because anyone on the path can cause it. |
| `--output-file` replaced a backup's `manifest.bin` or a chain's genesis | Only a replica's backup was recognized | Those files are protected in a directory with a manifest |

**Tests.** "connecting to another network fails for good", and `an_output_file_replaces_no_file_of_a_network_backup`.
