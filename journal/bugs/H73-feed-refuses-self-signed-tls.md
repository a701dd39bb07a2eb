# H73: the deposit feed could not connect with a deployment's default TLS

**Found by** an independent tester, a model (`clients/feed_refuses_default_tls.mjs`). The feed exited after 60 s with "self-signed certificate".

**Cause.** It had the network id, but did not pass `createNetworkFetch`. Its tests used plain HTTP.

**Fix.** It passes that. An authority's certificate and plain HTTP work as before.

**Test.** "the deposit feed follows a gateway with a self-signed certificate", which failed without the fix.
