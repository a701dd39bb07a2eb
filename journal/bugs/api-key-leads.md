# Three small faults around API keys and streams

**Found by** testers, which were models, as leads without a script.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| A keys file with CR line ends refused every key without an error | Its first comment was the whole file | CR ends a line | `only_a_whole_line_grants_access` |
| The deposit feed could not read a gateway with keys | It had no option for one | It takes the command line's option and variables | "the deposit feed reads its chain with a key" |
| `SubmitPacked` lacked `X-Accel-Buffering: no`, so a proxy may hold its results | The list of streams lacked it | It is listed | `revoking_a_key_ends_every_stream_and_wait`, for every stream of the schema |

None has a cost.
