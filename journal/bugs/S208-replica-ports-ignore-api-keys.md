# S208: replicas' ports serve a ledger without an API key

**Found by** a tester, a model, with `api/replica_port_ignores_api_keys.py`.

**Symptom.** With `api_keys_file` under `settings.gateway`, `GetBalances` without a key succeeded on a replica's port, on the same address as the gateway.

**Cause.** The setting reached only gateways, and a server without it was public.

**Fix.** A replica without its own file [asks the gateways](../product/replica-ports-and-api-keys.md), and refuses every call if one of them has keys or none answers.

**Cost.** A replica's port is unavailable while it reaches no gateway. Its first request after 5 s waits for one call to a gateway, and up to 2 s more if another gateway is silent. Nodes have one more service.

**Test.** `a_replica_without_a_keys_file_answers_only_while_no_gateway_has_one`, and the script.
