# Indexing history by wallet without slowing settlement

**Problem.** History needs three postings for each transfer: its sender and its recipient at the source,
and its recipient at the destination. Three replicas write each. A row in the LSM tree costs about 3 µs with
its flush and compactions, so one row a posting would add 29 µs to a transfer whose budget is 160.

## Options

| Option | Verdict |
|---|---|
| One row for each posting | Built for comparison. The cheapest search and the dearest write. |
| One row for each wallet and epoch, or wallet and flush | Not built. With 2 million wallets, few repeat in that time, and the recipients at a source hardly ever do. |
| A linked list through the balance rows | Not built. It cannot be read oldest first, and a zero balance has no row. |
| Sorted runs of postings, merged in tiers | Not built. It is a second LSM tree, with its own incremental merge on the apply path. |
| One row for each *bucket* of wallets and batch of 16,384 postings | Chosen |

A search reads one of 1,024 buckets, so it scans 1/1,024 of the index: about 23 bytes for each 1,000
transfers. That is linear in history, and 23 MB at a billion transfers, so a call stops after 16 MB and
returns a page token. A wallet with more than 32 postings in a batch gets its own row, so a busy wallet does
not slow its bucket. A posting holds a 32-bit hash of its wallet, and the reader drops entries of other
wallets.

`cargo run --release -p buttonwood-storage --example measure_posting_index`: 5 million postings of 500,000
keys, CPU time, three runs at once on a busy machine.

| | Write, a posting | Search, 10 matches |
|---|---|---|
| A row for each posting | 3,210 to 3,280 ns | 19 to 47 µs |
| Buckets | 560 to 580 ns | 210 to 320 µs |

That predicts 5 µs a transfer instead of 29. The first estimate was 2 µs; it took a row of 16 postings to
cost as much as a row of one.

## The whole change

The indexes and the [epoch layouts](old-epochs.md#random-access) together, `cde3782` against `446862c`:
`highest-rate --scale 0.04 --rate 20000 --duration-s 30 --seed 3` (12 chains), three runs each, alternately,
at a load average of 40 to 65.

| | Before | After |
|---|---|---|
| CPU of the chains, a transfer | 80 to 87 µs | 78 to 85 µs |
| Disk writes | 2,342 to 2,358 MiB | 2,454 to 2,461 MiB |
| RSS of 45 nodes | 1,969 to 2,053 MiB | 2,094 to 2,133 MiB |

The noise hides the predicted 5 µs. The two unfinished batches take at most 0.4 MB a replica, which does not
explain the 2.5 MB more RSS; the cause was not found, and it was not measured at 300 chains. Both sides ran
under the older `buttonwood-bench`, whose final comparison of replicas cannot decode the newer node's calls
and so failed. One run of a later, matching pair passed.

## Moving postings to the archive

Rows of the LSM tree never leave a replica, and the postings were 37 B a transfer. With an object store they have to be in the archive.

| Option | Verdict |
|---|---|
| Append each batch to the archive | Not built. A search would make one request to the store for each 16,384 postings. |
| Runs in the archive, merged in tiers | Not built. Nothing in the archive is ever deleted, so each tier costs the store another copy, and a merge in `apply` would read the store. |
| Seal a million postings at once | Not built. It stalls `apply`, and a quiet chain would take hours to reach it. |
| **Each bucket in turn replaces its rows with one page** | Chosen. Each batch moves about as many rows as it adds. |

A page covers an eighth of the batches so far, at least 8 and at most 256. So the tables hold at most about 27 MB of each index. A search
still scans linearly, with one read for each 4 million postings of a long history, and a call stops after 128 pages. A frequent key's row goes
to the archive at once, so that no page is large. A posting takes about 7 B there instead of 12, by its encoding.

Undoing epochs must not read the archive, so truncation only lowers the bound in a page's row. An entry of release 0.1.0 moves nothing, because
another replica may have applied it with that release. Old rows move later, at up to four times the rate of new ones.

The first version started one scan for each bucket, 128 for a batch, and indexing then took 1.3 µs an exit of the busy chain's serial
stage. It now starts one for all, and sorts a batch by radix. `measure_posting_index`, three runs of each on a busy machine:

| | Write, a posting | Search of all history |
|---|---|---|
| Rows only, with the radix sort | 225 to 339 ns | 190 to 281 µs |
| With pages | 302 to 327 ns | 469 to 1,130 µs |

A search is slower because it reads and decodes about 20 archive records, which no cache holds.

## Indexes by position

The rows that locate a claim, an exit or a delivery took 33 to 44 B a transfer at the peak. Delivery and the reply to a claim read them, so
they stay local, and settlement never waits for the store. Rows of one source or destination are delta-coded into pages of about 200 B.

| `peak`, 30 chains: bytes a transfer | Rows | Pages |
|---|---|---|
| Claims | 24.8 | 3.5, and 0.4 in plain rows |
| Deliveries | 14.9 | 1.8 |
| Exits | 4.2 | 0.6 |

A page lists its highest position first, so an insert prepends to it without decoding the rest. A late manual claim below the open page becomes a plain
row, because finding its page would put a scan on the apply path.

## Look-up by transfer id

It costs no write: the key of the table that detects repeats became id, then sender. Ids are the clients'
own, so no hash can route one to a chain, and a gateway asks all chains at once. The first version also
waited for the latest registry, whose fetches are 250 ms apart, so searches in a row took 251 ms each. They
now share a registry for 0.5 s, and take 2 ms on 3 chains.

## Unclaimed transfers

A destination may store nothing about exits that it has not claimed, and a source does not learn of claims.
So a source lists the positions of its exits to the recipient, from the index alone. The destination
intersects them with its gaps, skipping each claimed run with one look-up, and only what remains is read
from the source's archive. Asking the destination for its gaps first was rejected: with a quarter of the
exits unclaimed there are millions.

Limits:

- A sender's listing reads every exit that it has sent, 1,000 to a page, because a posting does not hold
  the destination.
- Pages go by source, so a source with endless results, real or invented, hides the later ones. Asking for
  one chain at a time gets around it.
- All clients of a gateway share its budget for searches, so one can use it up.
