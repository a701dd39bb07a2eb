# API keys

**Decision.** A gateway with an `api_keys_file` checks a bearer key against each request's chains. A handler gets its client only from the function that authorizes its request,
and that takes only a type with an access rule. So a new call without a rule does not compile. A test also calls every method of the schema with an unknown key and with an outsider's.

| Option | Result |
|---|---|
| A filter on the HTTP path | It cannot see the chain, which is in the body, and it would pass a method that nobody has listed |
| Keys in the registry | Every client downloads it, and it keeps each entry for ever |
| Client certificates | Browsers and proxies that terminate TLS make them hard to use |
| **A file of hashes on each gateway** | It holds no secret, needs no consensus, and is read again every second |

**A submission needs any key, not its chain's.** It carries a wallet's signature, and the packed stream does not decode operations. Its refusal for a bad key is retriable,
because an earlier attempt may have executed.

**An unreadable file refuses every key.** Keeping the last table would keep a revoked key.

A server without the setting tests one `Option` for each request.

Two of these choices were wrong. A submission now needs its chain's key ([S203](../bugs/S203-errors-reveal-wallet-states.md)), and an unreadable file makes the gateway
unavailable ([H209](../bugs/H209-no-failover-from-unreadable-keys.md)).
