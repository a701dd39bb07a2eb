# `add-key` copied another holder's key, and raced with `deploy apply`

**Found by** an independent tester, a model, with `keys/add_key_copies_aggregator_key.py` and `keys/apply_drops_added_key.py`.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| A reused `next.key` put the aggregator's current secret on a chain's hosts | Any existing key file was accepted | A key is refused if the registry or a node's directory has it for another holder, also with `--force` | `the_key_of_one_holder_is_not_added_to_another` |
| Both commands exited 0, and one replica lacked the key | `add-key` took no lock, and `deploy apply` wrote a configuration that it had read earlier | With a controller's placement, `add-key` takes the deployment's lock, or fails with `OPERATOR_BUSY` | `no_key_is_added_while_a_topology_is_applied` |
