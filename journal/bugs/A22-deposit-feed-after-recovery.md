# After a recovery the deposit feed omitted a deposit and kept a void one

An independent tester, a model, restarted the example feed on its journal after a network's recovery. It continued without an error.

**Cause.** The cursor was only a height. A running stream's hash mismatch was retriable, and the feed then subscribed again without the hash.

**Fix.** An epoch of deposits has `headerHash`, and a subscription takes `previousHash`. A certified epoch that does not extend it gives the final
`HISTORY_CHANGED`. The feed stores the hash of each line in `<journal>.hashes`, and stops.

For a last line of an earlier release, it checks that the line's deposits are still in that epoch. Such a line without deposits shows nothing.

**Cost.** A second sync for each line, and a second file, at most as large as the journal. The feed must be able to create it.

**Test.** "the feed stops on a journal of a discarded history".

## After a retest

The first fix put the hash into each line. Another independent tester, a model, overlapped that feed with one of 0.2.0: their offsets differed,
and they overwrote each other's deposits. Lines are again those of 0.2.0. A hash is at its line's offset in the second file, so overlapping feeds
write the same bytes there too, and a truncated journal still finds its hash. A file with only the latest hash was rejected: the slower feed would overwrite it.

**Test.** "a line has the fields of release 0.2.0, and its hash is in another file".
