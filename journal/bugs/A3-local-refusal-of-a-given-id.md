# A final `REFUSED_BY_POLICY` for an id that then executed

Two independent testers, models, delayed a submission, changed the destination's policy, and repeated the id from a new process.
The repeat got a final error, and the first signing then executed.

**Cause.** The refusal is the client's own, so no chain records it. Both SDKs took "not signed by this client" for "never signed".

**Fix.** The refusal is final only if the call itself generates the id: without `--id`, without `transferId`, or with Rust's new
`sign_new_action`. Remembering the ids of `generate_transfer_id` was rejected, because another process may have signed a stored id.
For the same reason the expiry of this client's own last signing no longer makes the refusal final.

**Cost.** A program that supplies its ids gets a retriable refusal for a first signing too. The SDKs do not retry it.

**A related suspicion showed.** After a refusal, both SDKs asked for the transfer's status, which involves the destination, and
passed its error on. A TypeScript test whose proxy answers that call with a final error got it for an executed withdrawal. They now ask
only the source, with `GetReceipt`, and any error of that read is retriable.

**Tests.** `a_local_refusal_of_a_given_id_is_not_final`; in TypeScript "a local refusal is final only for an id that the call
generates" and "a destination's error never refuses an executed withdrawal".
