# A55: retry signs earlier time

**Found by** an independent tester, a model. **Open.** Its expected failures: `sdk/second_worker_signs_earlier_time.mjs`.

A long-running client can sign a retry with an earlier `valid_until_ms` than another client's first attempt. The retry then gets a final error, and the id can still settle.

**Cause,** by reading. Since the fix of A29, both SDKs sign from a checkpoint time that they read up to 60 s earlier. That fix stays, because A29 gave the same wrong answer on the command line.
