# PAGE6: a periodic signal hides a deadlock across mounts (open)

**Found by** an independent model-run test of the fixes of the mount's leases.

**How it showed.** With a 100 ms timer in one of two deadlocked processes, neither got `EDEADLK`.

**Cause.** Each signal restarts the request, and the first search runs only after 200 ms.

**Fix.** None was tried, for lack of time. The search could start at the first refusal.

**Cost.** None yet.

**Test.** `test_a_deadlock_of_processes_with_timers_is_detected`, an expected failure.
