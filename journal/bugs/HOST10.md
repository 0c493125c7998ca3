# HOST10: `up` ignored an address that a host has through a local route

**Found by** an independent model-run test of the fixes for local users, root's commands and the proxy.

**How it showed.** It found no process of that host.

**Cause.** The first fix of [OP19](OP19.md) consulted only the addresses of interfaces.

**Fix.** It asks the kernel whether the route to the address is local.

**Cost.** None.

**Test.** `test_address_of_another_host_is_not_local_with_nonlocal_bind`.
