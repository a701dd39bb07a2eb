# S16: an unreadable saved request revived a replaced credential

**Found by** a developer, a model, in the review of [the clients' decisions](../product/client-decisions.md).

**Cause.** `operator replace-replica` took a failed read of the admitted request for "this credential was never replaced". After a replacement by an earlier release, that request is the only record.
An old request then gave the retired machine a new record, as in [S5](S5-retired-machines.md).

**Fix.** A failed read stops the command. A request that no longer exists still counts as no record, so that its loss does not block every replacement.

**Test.** The end of `an_earlier_request_gives_no_record_to_a_replaced_credential`, which failed without the fix.
