# A lost object was found only by chance

**Found by** a model that read the code.

**Symptom and cause.** A replica verified one random page every 5 minutes, so a small lost object could outlast every backup that had it. A read that
started after the end of a truncated object got the store's status 416, which counted as an outage.

**Fix.** Each probe also reads the last page of the next objects in the manifest, enough to cover all in 1,500 probes, which is under a week. After a failed
read, the S3 client asks for the object's size.

**Cost.** Each replica downloads up to 128 KiB of each object in each sweep, and at least one more page with each probe. A failed read costs a `HEAD`.

**Still open.** An altered page before the last is found only by chance, or by a read. A sweep starts at a random object after each restart.
Neither gives a wrong answer, because every read is verified. A sweep of whole objects would download all history three times a week.

That does not outlast the last good copy. On the executables, one bit in the middle of a stored object was flipped after a backup. A backup with that base succeeded,
and still verified after the base was deleted. One without a base exited 8 and named the object. So every complete backup has an intact copy, and the first that cannot get one says so.

**Restores** checked only the first page of an object that the store had. Each restored replica now downloads all of it
(`a_restore_reports_an_object_that_is_altered_after_its_first_page`).

**Tests.** `a_small_lost_object_among_large_ones_is_reported_without_a_read`, and one more assertion in
`objects_are_create_only_and_a_credential_covers_one_prefix`.
