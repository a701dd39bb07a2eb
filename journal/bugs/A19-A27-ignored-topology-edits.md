# `deploy apply` reported edits as applied that it ignored

**Found by** two independent testers, both models, with `deployment/ignored_host_edit.py` and `deployment/ignored_authority_edit.py`.

**Symptom.** After an edit of `public_address` or `token_authority`, the command printed `applied`, and nothing had changed.

**Cause.** The plan refused only some of the keys that it cannot change.

**Fix.** It also refuses another `public_address` or `listen_address` of a host, and a `token_authority` or `supply_cap_base_units` that differs
from the genesis. It still does not read `allocations_file`, which a running network need not keep.

**Cost.** A topology must now agree with the addresses that were passed to `replace-host`. Each plan reads the chains' genesis files.

**Test.** `a_plan_refuses_each_edit_that_it_would_ignore`.

**After a retest.** If 0.2.0 had saved such an edit, no `public_address` matched both the placement and the gateway's record (`upgrades/upgrade_refuses_every_topology.py`).
The record now decides when they differ, as `a_gateways_record_overrides_a_saved_public_address_that_differs` tests.
