# F1: an error read as an empty answer

A node answers 8 pulls of its registry and records in a burst, and then one a second. Above that it replied `None`, and
`pull_membership` turned `None` into an empty update. So the ninth `replace-host` or `rotate-key operator` in an outdated copy of a
deployment found "no unknown record", and reused an incarnation or shut out live nodes. A tester, which was a model, found it.

## The fix

A pull now waits out the limit, up to four attempts, and then fails with `PullError::RateLimited`. That is a type of its own, because the checks
treat an *unreachable* node as absent on purpose: a disaster must not block its own recovery. Returning the transport's error
would have fixed nothing, since nine rate-limited nodes would then have looked like a network that is down.

## Every place of this kind

Found by searching the product for `unwrap_or_default`, `unwrap_or`, `ok()`, `is_ok`, `flatten` and `exists` on the result of a call or of IO, and reading those on which a decision rests.

| Place | The error read as | Now |
|---|---|---|
| The record checks of `replace-host`, `replace-replica`, `deploy apply` and `rotate-key operator` | No unknown record | A retriable error if any node stays rate-limited |
| `pull_registry` | The registry of the operator's files is current | The same |
| The key check of a replacement | No aggregator replica runs, also for an invalid or unreadable registry | Only three unreachable replicas skip the check |
| `accept-loss`, collecting registry entries | A node that has reported a later version has no entry | An error for the operator's own nodes, unless forced. A member still cannot block it. |
| The history lease | A gateway has confirmed the registry | That gateway does not count |
| Completing an interrupted rotation; `member init` | The node knows no rotation or move | They wait out the limit. Both only search, and the next step fails if they find nothing. |
| `Path::exists` on `registry.bin`, `former-addresses.bin`, `dropped-entries`, the placement, the sent version, the next operator key, and before a key is created | The file is absent, so a retired key is current, or a key is generated again | `CONFIG_UNREADABLE` |

These stay, because the default is the cautious answer or is documented:

| Place | The error reads as | Why that cannot mislead |
|---|---|---|
| An unreachable node in the record checks | No answer | If none answers, a replacement skips a margin of incarnations |
| `learned.bin` | Empty | It is a cache. Peers refuse a replaced incarnation and a retired key by their own records. |
| `find_needed_data`, `sync_peer_logs_of_withheld`, `any_replica` | The data is needed, or the chain is not ready | The caller waits or keeps the data |
| `accept-loss --force`, waiting for sequencers | A silent sequencer is not waited for | That is what the option does, and the history lease stops its reads |
| An unreadable base of a backup, or prefix of an archive | No base | Everything is copied |
| An unreadable restore marker | The replica has advanced | The restore is refused |
| A stale disk report of a peer | No report | Each replica also guards its own disk |
| `host status` without its status file | No node has started | It fails |
| `fetch_held_keys` | The node does not run | `check_signing_keys` and `check_replacements_run` then refuse |
