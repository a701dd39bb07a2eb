# R12: a connection under a retired operator key, and plain HTTP after an upgrade

**Suspected by** an independent tester, a model.

**The Rust SDK kept such a connection.** It showed with an impostor that had the retired key: a client that had learned of the rotation elsewhere still got its answers.
Certificates were verified only at a connection's start. Now a connection with a self-signed certificate remembers the operator key that vouched for it, and fails once the client's
registry has another. That costs each connection one retriable error at a rotation.
The test is the end of `a_client_that_knows_of_a_rotation_refuses_a_certificate_under_the_retired_operator_key`.

**Nodes of 0.1.0 keep plain HTTP.** Their clients have `http://` URLs, and the upgrade promises that those keep working. Serving both protocols on a port would protect
nobody who keeps such a URL, so only the operator and the clients together can switch. The harm was that anyone on the path could forge a final error, as in [R21](R21-R24-admitted-limits.md).
[Signed answers](../product/signed-answers.md) end that without TLS, and `clients/forged_final_error.mjs` tests it over plain HTTP.
