# Safe defaults

## Problem

The docs warned of many things. Each warning was read again with one question: can the default give a wrong
result, lose data or money, or leak a secret? If so the default changed, because a warning prevents nothing.
The options below were compared by reasoning, and only the chosen ones were built.

## Changed

| Caveat | Now | Why |
|---|---|---|
| A mistyped payout `--name` paid every row again | Refused; `--repeat-of` pays again | See [below](#a-mistyped-payout-name) |
| A forged node record outlived the operator's key | Removed or superseded | See [below](#forged-node-records) |
| The SDKs signed a withdrawal that the destination refuses | Both check the policy when they sign | The sender was debited, and the exit waited for a policy change that may never come. A cached policy accepts for 10 s, so a batch reads it once. Only a new read and a new registry refuse, or a long-lived client would refuse a newly listed token. |
| The Rust SDK's `withdraw`, `transfer` and `issue_token` hid a random transfer id | The caller passes the id | The error said "retriable", and the only possible retry was a second payment |
| `INSUFFICIENT_BALANCE` is not recorded | After an unanswered attempt, the SDKs and the CLI report it as an unknown outcome | See [below](#unrecorded-refusals) |
| `--url` without `--network`, and the Rust SDK without `expected_network`, trusted the server's genesis | Only a loopback URL may omit the id | The server chose the trust anchor, so it could forge every receipt. HTTPS is no exception, since a gateway is not trusted with receipts. |
| `member install` without `--network` trusted the admission file | The first installation needs the id, or a devnet | The same |
| Client commands ignored `BUTTONWOOD_DEPLOYMENT`, and used a devnet if there was one | `--deployment` is global, and pins the network id. With `--devnet` as well, the command is refused. | Either precedence pays on the wrong network for someone |
| The plain HTTP API listened on every interface | It listens on the host's `address`, unless `public_address` asks for more | A host with a public interface exposed its sequencers. Mutual TLS stays on every interface. |
| `devnet up --devnet` accepted a deployment's directory | Refused | It would start second copies of the real nodes, with their credentials |
| `export --state` with a mistyped path started from epoch 1 | The directory must hold a state or be empty | It downloaded the whole history in silence |
| `reconcile DIRECTORY` failed with an IO error | Reads the directory's `*.export` files | It is what `export --all-chains` writes |
| `policy set` accepted its own chain, an unknown chain to unblock, or a token that does not exist | Refused | The intended source or token stayed as it was, and `--accept` also froze the list |
| An output file replaced a gateway's PEM key | Refused, like other keys | It may be the only copy |
| Replacing `NAME.key` deleted any `NAME.tmp` | A temporary file has a random name | `add-key --key-file` writes into a user's directory |

### A mistyped payout name

| Option | Why not |
|---|---|
| Transfer ids from the payments alone | A single batch took its id from the name, because a payout of one base unit had no room for a guard |
| One marker for each set of payments | It cannot tell a resumed run from a mistyped one after a kill between the marker and the name's guards, and two concurrent runs both pass |
| A flag such as `--again` | A monthly script would always pass it, and a typo would pay twice again |
| Digest guards and `--repeat-of NAME` | Chosen |

Digest guards mirror the name's guards: their ids come from the payments and the repeated name, and their amounts
encode the new name. So each payout has at most one successor, and a typo in either name pays nothing. They cost one
more epoch and usually one to three more self-transfers.

The first version had three defects, all fixed in the client:

| Defect | Cause | Fix |
|---|---|---|
| Two concurrent names could both pay a payout of one base unit, and a run that was killed after its guard could not resume | A guard's amount was at most the total, so there was one possible guard, which encodes nothing | The limit is at least 2. A wallet that holds only 1 is refused before it pays. |
| Two concurrent runs could both lose | The guards' ids were fixed, so each run could win some of them | Each id is the hash of the previous guard. Two runs share ids only up to their first differing guard, and that one decides. |
| After that, a single batch could never be paid | It had no name guards, so `--repeat-of` found no payout | Every payout has name guards, which costs a single batch one more epoch |

Submitting the guards one at a time also yields a winner, but takes up to 128 epochs. Encoding the name in which ids
exist needs no balance, but relies on reads of absent ids, which no proof covers.

### Forged node records

| Option | Why not |
|---|---|
| Sign every record again at a rotation | A node presents the record in its own files, so the handshake and the loading of files would need two valid forms |
| Lower a replica's incarnation again | A group's logs fence incarnations for safety, and must never forget one |
| Bound each key's incarnations, and let the operator's push remove records | Chosen |

Key `i` can sign only incarnations below `(i + 1) * 1,000,000`. A thief can then no longer take a node's name for good
with `u64::MAX`, and an ordinary replacement under the next key supersedes the forgery, in Raft logs too. When a
node's records differ after a rotation, `publish` sends it all records, and the node drops the others that a retired
key has signed. Only the operator removes records: a stale aggregator replica would remove genuine ones.

### Unrecorded refusals

A default client could pay twice. Its first attempt times out and is delayed, and the second is refused as final.
The user funds the wallet and pays under a new id, and then the first attempt executes. Recording refusals on the
chain would let unfunded keys grow its state. Instead `submit` counts the attempts that no server has refused, and
withholds a reversible refusal while there is one. A failed connection counts too, which errs towards "unknown".
The benchmark uses `submit_raw`, because it checks the servers' answers themselves.

## Kept

| Caveat | Why |
|---|---|
| A stolen aggregator key can stall a chain that has not learned of the rotation | The thief can do the same, and more, before the rotation, so no default closes it. A new sequencer already fetches the registry before it serves, and a running one learns of it with the push or its next certificate. Recovery needs a way to abandon a committed epoch. |
| A gateway can keep a signed operation, report a refusal, and submit it later | Errors carry no proof. `valid_until_ms` bounds it to 5 minutes. |
| A destination can change its policy after the debit, or within the 10 s of the cache | The two chains share no transaction. The exit stays claimable. |
| An edited payout file under a new name pays every row | It cannot be told from a new payout |
| `transfer` without `--id` pays again when it is run again | Two equal payments are legitimate. It prints the id before it sends. |
| A gateway serves plain HTTP until it has a certificate | No secret crosses it, and receipts are verified. A self-signed default would teach clients to skip verification. |
| A member's replica serves its API on every interface | The member names a public address for it, which may be behind NAT |
| Metrics have no authentication | They listen on the host's `address`, and hold no secret |
| Node, operator and devnet keys are unencrypted | Nodes start unattended. The files have mode 0600 from their creation, `Debug` prints only the public key, no error quotes a key file, no option takes a secret, and the systemd unit disables core dumps. |
| Exports and results files have the usual permissions | They hold what the public API serves, and the cells of the user's own file. A backup has mode 0600 and no key. |
| A second restart while a host is down stops its groups; a whole group restored from a backup halts | Both choose a halt over a fork |
| Balances and "not claimed" carry no proof | A chain's wallets are outside the witness. `audit` covers them. |
| `restore`, `backup`, `keygen` and `deploy generate` | They already refuse to overwrite anything |
