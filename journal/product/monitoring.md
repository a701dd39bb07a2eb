# Metrics and the public port

## Metrics without a registry

The simulation runs many nodes in one process, so a global registry was out. A registry in `NodeContext` with collectors
would have made a reference cycle (context, collector, role, context), and `prometheus-client`'s collectors are synchronous,
while a replica's state is behind an async lock. Each scrape therefore builds a new registry from the roles' handles. The
hot path gained two uncontended locks and five atomic additions an epoch, and nothing for each successful transfer but
a look at its result.

A missed deadline can start and end between two scrapes, so the age of the last certificate is not enough. A counter
of misses would need the chain's cadence, which the aggregator does not know. It exports the longest gap of the last one to two
minutes instead, each chain exports its allowed gap, and the rule compares them. At the fixed cadence that is weaker than the
benchmark's slot check: it fires at 20 s, when a slot is certain to be empty.

A checker's refusal never reaches the aggregator, so the refusal alert also reads the chain's own metric.

conda-forge's `prometheus` package had no `promtool`. Debian's has.

## Who is a client

Limits were by connection, so a client could multiply its share, and reset its allowance for invalid requests, by
reconnecting. They are now by address. The benchmark's honest load and its floods both come from 127.0.0.1, as do
all users of a local proxy that nobody listed, so each connection from there stays a client of its own for items and queues.
Connection and request limits still apply to that address, so that a setting can be tried with `curl` on the same machine.

A fixed request rate is either too low for an exchange or too high to protect anyone. Each client has a rate of its own and
draws on a shared one above it, the rule that the sequencer already uses for invalid requests.

## TLS

connectrpc's `client-tls` feature enables rustls's default provider, aws-lc, beside the `ring` that the transport links. The SDK passes
its own hyper-rustls connector instead. The certificate is polled, not reloaded on SIGHUP: a renewal tool then needs no hook, and a
mounted secret sends no signal.

## Scrape time

Median of 21 scrapes with `curl`, on an idle 60-chain devnet of a debug build, on a busy machine: about 1 ms for a chain replica
(55 series), and 1.6 ms for the aggregator's leader (387 series). A gateway took 228 ms, because each readiness check waited for its turn to
fetch the registry. With a success remembered for 2 s it took 0.9 ms, on 2 chains. The effect of scraping on throughput was not measured.
