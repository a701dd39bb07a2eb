# An empty object stopped offloading

**Found by** an independent tester, a model, with `storage/empty_object_blocks_offload.py`: after one upload was stored with length 0, no segment moved in 30 s.

**Cause.** The store answered the read with status 416. That counted as an outage, so the leader repeated the same name. The [fix of R9](R9-lost-objects.md) asked for
the object's size, but the script's store refuses `HEAD`.

**Fix.** Status 416 itself means a truncated object, so the leader takes another name. `object_store` exposes the status only in its message.

**Test.** That script, which CI runs.
