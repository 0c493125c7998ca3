# PAGE3: a waiter on a dead mount gave others a false `EDEADLK`

**Found by** an independent model-run test of the fixes of the mount's leases.

**How it showed.** The only remaining process got it until that mount expired.

**Cause.** The search for deadlocks across mounts ([KB23](KB23.md)) followed the wait records of dead clients.

**Fix.** A search that finds a cycle marks its records. It reports a deadlock only after each owner has stored its record again, which a dead or paused mount does not.

**Cost.** A real deadlock across mounts is reported up to 400 ms later.

**Test.** `test_a_wait_on_a_dead_mount_is_no_part_of_a_deadlock`.
