# After a recovery the deposit feed omitted a deposit and kept a void one

An independent tester, a model, restarted the example feed on its journal after a network's recovery. It continued without an error.

**Cause.** The cursor was only a height. A running stream's hash mismatch was retriable, and the feed then subscribed again without the hash.

**Fix.** An epoch of deposits has `headerHash`, and a subscription takes `previousHash`. A certified epoch that does not extend it gives the final
`HISTORY_CHANGED`. The feed stores the hash in each line, and stops.

For a last line of an earlier release, it checks that the line's deposits are still in that epoch. Such a line without deposits shows nothing.

**Cost.** Lines are longer, so feeds of two releases must not share a journal.

**Test.** "the feed stops on a journal of a discarded history".
