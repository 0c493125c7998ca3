# QZ1: while no manager leads, the clients' witness connections use up descriptors (open)

**Found by** an independent model-run test of the fix of [WIT7](WIT7.md), of which it is a regression.

**How it shows.** A process with 40 clients of 24 replicas and a limit of 1,024 had no free descriptor 8 s after the only manager's crash. Updates of nodes that it had not used yet aborted.
Without proxies, a server with that limit and 500 clients refused new ones.

**Cause.** A client without a leader keeps one connection per replica, or per host. Neither side ranks those below the connections for transactions.

**Design, not built.** The clients of a process open them only within a share of its free descriptors, and a full server closes one for a client's connection. The fix of WIT7 stays, since it prevents a loss.

**Test.** `test_clients_without_a_manager_leave_descriptors_free` expects the failure.
