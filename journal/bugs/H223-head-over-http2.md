# H223: `HEAD` over HTTP/2 gets a body

**Found by** a tester, a model, with `api/head_over_http2.py`.

**Symptom.** `curl --head` of the explorer failed with `PROTOCOL_ERROR`.

**Cause.** The gateway's HTTP/2 server ignored the method.

**Fix.** The response ends with its headers, which keep the length.

**Cost.** None.

**Test.** `response_to_head_has_a_length_and_no_body`, and the script.
