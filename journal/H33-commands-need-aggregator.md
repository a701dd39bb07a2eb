# H33: three commands need the aggregator

**Found by** an independent tester, a model. **Open.** `cli/commands_need_aggregator.py` is its expected failure.

With the aggregator down, `token list`, `policy show` and `policy set --refuse` exit 4, and worked in 0.2.0. The fix of A24 caused it: they confirm the registry, because a stale one omits tokens.
That fix is kept, since it replaces a wrong answer by a retriable error. The rerun of a settled payout failed too, and no longer needs the aggregator.
