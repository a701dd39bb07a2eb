# TypeScript returned to a silent gateway for 21 s

An independent tester, a model, stopped one of two gateways. A withdrawal that got `QUOTA_EXCEEDED` for 5 s took 22.9 s.

**Cause.** Nearly every retriable error moved to the next URL, and a call left a silent gateway only once.

**Fix.** `QUOTA_EXCEEDED` stays on its gateway, and each error allows one more move. The script then took 5.4 s.

**Test.** "a call leaves a silent gateway again after another's retriable error".
