# Replaced hosts return, and certify the discarded history

An independent tester, a model, showed it on 71e131e with `recovery/replaced_hosts_certify_after_recovery.py`. Two or three hosts were replaced
in a recovery, and returned. A client with the old URLs got `settled` for 900,000 units that the recovered network never saw.

**Cause.** Only peers refused an old incarnation, and replaced processes accept each other. A refusal only failed `/readyz`, until the next
pull from another old host. Nothing ever dialled a replaced address.

## Fix

- An endpoint that knows a later record of its own node closes and refuses every connection but the operator's, and its public API answers
  `UNAVAILABLE`. `learned.bin` keeps that record. The operator stays connected so that it can remove a record that a stolen key has forged.
- A refusal for an old incarnation carries the later record.
- `replace-host` saves the old addresses in the bundles, and each replacement dials its own: a hub node every 0.5 s, a chain's replica every 5 s,
  and each every 30 s after a confirmation. If the old process has missed rotations of the operator's key, it gets those too.

Rejected: a push by the aggregator, which needs a new service although every handshake carries a record. Stopping the process, because its
supervisor would restart it, and a forged record could not be removed.

## Cost and limits

- A new file, one more frame in two refused handshakes, and connection attempts to former addresses without end.
- Old hosts answer until the first connection in either direction. If nothing new ever reaches them, no fix is possible: they see only a dead host.
- Addresses that an earlier release, a move or a rebuild gave up are not dialled. Such a process is fenced when it dials a node that knows its replacement.

## Tests

`end_to_end::replaced_hosts` and the transport's `fencing`. The simulation replaces only a minority of a group at a time, and never in a recovery.
