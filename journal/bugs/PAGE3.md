# PAGE3: a waiter on a dead mount gives others a false `EDEADLK` (open)

**Found by** an independent model-run test of the fixes of the mount's leases.

**How it showed.** The only remaining process got it until that mount expired.

**Cause.** The search for deadlocks across mounts ([KB23](KB23.md)) follows the wait records of dead clients.

**Fix.** None was tried, for lack of time. It could require a heartbeat of each client in the cycle.

**Cost.** None yet.

**Test.** `test_a_wait_on_a_dead_mount_is_no_part_of_a_deadlock`, an expected failure.
