# H15: a node without a rotation of the operator's key could not rejoin

**Found by** independent testers, which were models: for a wiped host with `keys/lost_disk_after_rotation.py`, and for a member after a recovery with `recovery/restored_member_cannot_rejoin.py`.

**Cause.** The node knew only addresses that had been replaced, and refused their replacements' records, which a later key had signed.

**Fix.** A client whose record is refused sends the key's rotations, as a replacement already did to its predecessor. The server adopts that record if they lead to its signer from the
key that it knows, and then pulls the registry as usual. The holder of that known key gains nothing, because it could push any registry entry before.

**Cost.** A refused handshake can take up to 16 more signature checks. The operator's own record is not adopted, so `operator publish` reaches such a node only some seconds later.

**Test.** `server_without_a_rotation_accepts_a_client_that_has_shown_it`. All three scripts failed before the fix and pass with it.
