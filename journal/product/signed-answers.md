# Signed answers

**Decision.** After a final error, an SDK sends the operation again in `ConfirmOperation`, with a random nonce. The chain answers with the receipt, or signs the error with its key.
An unsigned final error is retriable. `GetBalances` is signed on request. This closed [R21](../bugs/R21-R24-admitted-limits.md) and [R12](../bugs/R12-connections-after-a-rotation.md).

| Option | Result |
|---|---|
| Sign every refusal | A flood of overdrafts would cost the sequencer a signature each, and each result format would need a field |
| `answer_nonce` on each submitting call | Eight calls and the packed stream would each need it, and a gateway decodes most of them itself, so it has errors of its own |
| **One call that passes the bytes to the chain** | A successful operation costs nothing. A refused one costs one more round trip, and one signature off the sequencer's thread. |

The signature covers the operation's bytes, the code and the message, because clients read a refusal's time from the message. It names the latest certified header, so that
a dispute after a recovery can tell which history it is about.

A chain records only a refusal's code and time, so the confirmed message lacks the cause, such as the balance. The first version returned it, and tests of the command line failed.
A client now keeps the first message if the signed one has the same code and this signing's time. That text is the server's word.

**Still a server's word:** the stages `UNKNOWN` and `EXPIRED` of a status, "not claimed", listings, and the errors of Rust's `Submitter`, which leaves retries to its caller.
Paying again under the same id is safe whatever those say.
