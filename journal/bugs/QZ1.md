# QZ1: while no manager led, the clients' witness connections used up descriptors

**Found by** an independent model-run test of the fix of [WIT7](WIT7.md), of which it was a regression.

**How it showed.** A process with 40 clients of 24 replicas and a limit of 1,024 had no free descriptor 8 s after the only manager's crash. Updates of nodes that it had not used yet aborted.
Without proxies, a server with that limit and 500 clients refused new ones.

**Cause.** A client without a leader keeps one connection per replica, or per host. Neither side ranked those below the connections for transactions.

**Fix.** A parallel witness connection opens only if the lowest free descriptor is in the lower half of the limit. All of them close at their next heartbeat once the descriptor at three quarters is in use.
A full replica that reaches no leader closes its oldest parallel connection for each new client. Each client's first witness connection stays, as in 0.5.0.

**First attempt (LW2, LW4).** It closed any witness connection, except during a poll. An independent model-run test of that fix found that a replica then closed the only route of a witness, and a reverted node served old bytes.
And a paused client kept a poll open for ever, so that nothing was closed.

**Still open.** Those first connections can fill a replica too. Closing one could remove the only route of a witness, as in the first attempt.

**Cost.** A process that uses half of its descriptors falls back to the one connection that tries the replicas in turn, and so to the exposure of WIT7.
A process that opens a quarter of its limit within 2 s can still reach the limit.

**Tests.** `test_clients_without_a_manager_leave_descriptors_free`, `test_full_replica_prefers_clients_to_witnesses`, `ProofRelayTest`. `test_full_replica_without_a_manager_serves_every_client` is an expected failure.
