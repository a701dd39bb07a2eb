# S2: a node in a CA file could issue another host's certificate

**Found by** an independent tester, a model: `keys/ca_file_node_issues_certificates.py`.

**Symptom.** A replica signed a certificate for the gateway's host, and `balance --ca-file` printed a forged balance. curl refused the same certificate.

**Cause.** rustls keeps only the name and key of a trust anchor, so it ignores `CA:FALSE`.

**Fix.** `CaFileVerifier` trusts an entry with `CA:FALSE` only for the hosts that the entry names. The first version demanded the entry's exact bytes, and
a second tester showed that it refused a certificate renewed with the same key (`keys/ca_file_refuses_renewed_certificate.py`). A node also chooses the contents of its certificate, and could have made it an authority
or added names, which would fool curl too. So a fetched certificate must have `CA:FALSE`, one name that is the URL's host, and no common name that could be a host.

**Cost.** The client depends on `x509-parser`. A private authority whose root says `CA:FALSE` no longer works, as in OpenSSL. X.509 has no ports, so nodes at one public host can still stand in for each other.

**Tests.** Both scripts, which each failed without its fix, and `certificate_scope::tests`.
