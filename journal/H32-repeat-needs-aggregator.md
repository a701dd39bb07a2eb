# H32: a repeated withdrawal needs the aggregator

**Found by** an independent tester, a model. **Open**, with no fix attempted. `hub/receipt_needs_aggregator_after_close.py` is its expected failure.

With the aggregator down, a batch that repeats a withdrawal to a chain that has since closed gets `UNAVAILABLE` for every operation. The fix of A10 caused it: `fetch_destinations` fails the call
before its ids are looked up. That fix is kept, because A10 gave a wrong final error and this one is retriable.
