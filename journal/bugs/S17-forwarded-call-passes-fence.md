# S17: a forwarded call passes the leader's fence

**Found by** a developer, a model, by reading. It was shown with real endpoints in a test, not with separate processes.

A follower of the aggregator forwarded a call with only the caller's `NodeId`. If it had missed that node's replacement, the replaced process reached a leader that refuses its connections.
No release has the forwarding.

**Fix.** The call carries the caller's signed record. The follower requires it to be the connection's, and the leader applies a handshake's checks to it: the operator's current key, and the incarnation.

**Cost.** About 150 bytes in a forwarded call. **Test.** `a_follower_that_missed_a_replacement_does_not_let_the_old_process_reach_the_leader`.
