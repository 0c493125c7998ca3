# OP19: with `ip_nonlocal_bind`, `up` started other hosts' processes

**Found by** an independent model-run test of the operator's commands.

**How it showed.** The processes registered under the other hosts' addresses and displaced the real ones, and a later failover failed.

**Cause.** An address counted as local if `bind` accepted it.

**Fix.** An address is local if the kernel's route to it is. Comparing with the interfaces' addresses [failed](HOST10.md).

**Cost.** None.

**Test.** `test_address_of_another_host_is_not_local_with_nonlocal_bind`.
