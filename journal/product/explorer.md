# Explorer

## What an open explorer polls

The gateway already shared the fetch behind `GetNetworkStatus`, but built and encoded the response for each caller,
with every chain's encoded header and two hashes. An explorer needs seven values for each chain.

Measured once, on a 300-chain devnet (debug profile, busy machine), as the gateway's CPU time for 1,000 requests sent at 200 a second:

| Polled | Response | CPU time a request |
|---|---|---|
| `GetNetworkStatus` as JSON | 286 kB | 2.6 ms |
| `/explorer/summary.json`: arrays, encoded once a second | 8 kB | 0.09 ms |

At one poll in 2 s, 1,000 explorers would take 1.3 cores with the first and 0.05 with the second, so the explorer got its own
response. The cache stays out of the public call, which promises never to show an earlier state than a client has seen.

Epochs, balances and history are read from a sequencer, whose thread also settles transfers. They are therefore loaded once and
dated instead of polled. Only an unsettled transfer is polled there, with backoff.

## No bundler and no SDK

The TypeScript SDK would verify receipts, but `cargo install` would then need Node.js or a committed 251 kB bundle. And code that a
gateway serves cannot protect anyone from that gateway. The page calls the JSON API with `fetch`.

## Page times

Two runs at 300 chains and 50 to 200 transfers/s, on a machine with a load average of 60 to 90. Each time runs from navigation until nothing is loading.

| Page | All chains up | Two chains suspended and two paused |
|---|---|---|
| Overview | 0.3 and 1.0 s | 1.4 and 0.5 s |
| Chain | 0.3 and 0.5 s | 0.5 and 1.6 s |
| Search by transfer id | 0.6 and 2.1 s | 3.9 and 3.5 s |
| Wallet | 0.5 and 1.3 s | 6.4 and 6.5 s |

The slow cases are the search's 3 s timeout for a silent chain. Each section loads by itself, so a wallet's link with a chain shows
its balances meanwhile. The layout for 1,000 chains was checked with a 300-chain summary whose rows were repeated.

## What the screenshots changed

- On a phone, tables scrolled sideways and hid the cause of a problem, and part of an amount. Such tables now become lists.
- Tables with their own vertical scrollbar hid the rows that "Show more" had added. Only the problem table has one now, with counts in its title.
- A transfer to a paused chain said only that it waited for a certificate. The page now names the chain's problem.

## A wallet's first transfer to a chain

A destination knows nothing of an exit that it has not claimed, and a source indexes exits by destination and recipient. These
options were compared by counting, and only the last was built.

| Option | Cost at 300 chains |
|---|---|
| The page lists the unclaimed transfers of every chain | 90,000 calls |
| A second posting for each exit, by recipient alone | 12 more bytes an exit on the write path, and nothing for existing data |
| Each source looks up all 300 keys at once, in its latest batches | 300 calls. It reaches back about 250,000 exits of each source. |
