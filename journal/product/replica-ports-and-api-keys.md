# How a replica learns that the network has API keys

**Problem.** Keys are a setting of each gateway, and every chain replica serves the same API on the next port ([S208](../bugs/S208-replica-ports-ignore-api-keys.md)).
The operator does not configure members' replicas, and an existing deployment's files do not change at an upgrade.

| Option | Result |
|---|---|
| Copy `api_keys_file` to the replicas at generation | It misses members, existing deployments, and keys that are added to a gateway's `node.toml`. A node whose host lacks the file does not start. |
| Close replicas' ports unless a setting opens them | It breaks their clients in every public network. A generated setting would stay after keys are added. |
| A flag in the registry | It needs a step that the operator can forget, and that no existing network has taken |
| A replica asks every gateway | One handshake for each pair of replica and gateway |
| A replica asks one gateway about itself | With keys on only the exposed gateways, the answer depends on which one it asks |
| A gateway checks keys for the replica | Clients would send bearer keys, auditors' included, to members' hosts |
| **A replica asks one gateway, which asks the others** | No setting and no stored state. A replica without clients sends nothing. |

These were compared by reading, and only the last was built.

**Without an answer the port refuses.** Keeping the last one would reopen a port that last had a client before the keys were added. So a replica that reaches no gateway
serves no client, unless it has its own `api_keys_file`. An answer is used for 5 s and refreshed in the background after 2 s, so only the first request after a pause waits for it.

**Limit.** A gateway remembers the others' answers only in memory. If it has no keys and has not reached any gateway with keys since its start, it tells replicas that the network is public.
Its own port is public in that network anyway, and a replica's API is a part of a gateway's. So no further data is served, but it matters if that gateway is private and a replica's port is not.
`api/restarted_keyless_gateway_opens_replicas.py` shows it, and compares the two ports' balances.
