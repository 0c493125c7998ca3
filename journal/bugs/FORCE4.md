# FORCE4: a loopback cluster of user 65534 in a user namespace refuses itself (open)

**Found by** an independent model-run test of the fixes of forced recovery and for local users.

**How it showed.** It never served, and the error wrongly said that the server had another user. 0.3.0 works.

**Cause.** The fix of [HOST7](HOST7.md) distrusts that id, which the kernel also reports for every unmapped user.

**Fix.** The error now names the cause and the remedies. The refusal stays: `sock_diag` gives the same answer for a process of the cluster and for one of any unmapped user, and the second must be refused.

That rules out only `sock_diag`. Two other checks are untried, because a mistake in them would admit any local user, while the refusal is safe and has two remedies:

- Search `/proc/*/fd` for the peer's socket. Each unauthenticated connection would cost a scan of all descriptors.
- Bind a second socket to the peer's port with `SO_REUSEPORT`, which needs the same user. That also succeeds once the peer has released the port.

**Cost.** None.

**Test.** `test_servers_of_the_overflow_user_in_a_user_namespace_serve`, an expected failure.
