# F15 to F21: refusals, crashes and delays of release 0.3.0

**Found by** independent testers, which were models.

| Fault | Fix | Rejected, or left | Test |
|---|---|---|---|
| F15: credits were 12 to 15 s late behind nginx | All four streaming calls answer with `X-Accel-Buffering: no`. The delays were then 0.0 s. | Padding each message to a proxy's buffer would multiply an idle stream's bytes. A proxy that ignores the header needs its own setting. | `streams_tell_a_proxy_not_to_buffer_them`, `api/proxy_buffers_subscription.py` |
| F16: 1,200 subscribers aborted a replica that had 1,024 files | A node lowers `max_connections` to half of its limit, and logs that. Further clients wait in the listen queue. | A fixed reserve would not fit both a replica and a gateway with a connection to each chain. A limit that the node's own peers exhaust is not covered. | `isolation/connections_exhaust_descriptors.py` |
| F17: an idle HTTP/1.1 connection closed after 30 s | The library's timeout for a request's head also covers the time between requests, so it is now the idle timeout of 300 s | A client that sends no head holds its connection that long too. An idle HTTP/2 client always could, and both count toward `max_connections_per_client`. | `an_idle_http1_connection_outlasts_a_load_balancers_timeout`, `api/idle_keepalive_connection.py` |
| F19: S3 with Object Lock or a temporary credential | Uploads carry a SHA-256 checksum. The credential file may have a `session_token`, and is read before each request. | Asking the instance's metadata service would give every chain on a host one role. SeaweedFS 4.18 was run with a locked bucket and with sessions of a role, and AWS was not. SeaweedFS also accepts a locked upload without a checksum, so only the first test shows that. | `an_upload_has_a_checksum_and_the_latest_readable_session_token`, `a_bucket_with_object_lock_keeps_objects_create_only_and_lets_the_archiver_expire_them`, `a_temporary_credential_works_and_is_renewed_without_a_restart` |
| F19: `host restore` on a new machine | The procedure creates the data directory | The command runs as the nodes' user, who cannot | |
| F20: `stream credits` omits local payments | `stream deposits` also downloads the operations of each epoch that has any, and verifies them against `ledger_hash` | Adding them to `credits` would break its readers, which expect a source and a position | `the_stream_of_deposits_has_credits_local_transfers_and_mints` |
| F20: an allocation file with the header `to` | It accepts the names that a payout file does | | `allocations_accept_each_name_of_a_payouts_recipient` |
| F21: the explorer and a closed chain | It gives up on a closed chain after 2.5 s and names the cause, offers no claim there, and pages the transfers of unknown outcome separately | A shorter timeout in the gateway would fail the slow reads of a closed chain that still runs, such as its last export | `outcomes.test.ts` |
