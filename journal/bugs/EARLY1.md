# EARLY1: a test assumed an early result that the node may withhold

**Found by** repeated runs of the test suite on a loaded machine.

**How it showed.** `test_idle_session_is_told_of_a_stalled_disk_and_of_the_rollback` timed out in its setup, in about one of ten runs.

**Cause.** It froze the disks and then awaited an early result. Since the fixes for P4, one sync above 60 ms suspends those results. In one run, a starved primary was replaced instead.

**Fix.** The setup waits until the node gives early results, and repeats at most five times. Two tests of `test_mount_faults.py` failed likewise in a build that reported slow syncs, and now wait too. The assertions are unchanged. Repeating alone failed, because the frozen sync itself raised the measured latency.

**Cost.** None.

**Test.** That test, 15 times under load, and twice with a forced failover in its setup.
