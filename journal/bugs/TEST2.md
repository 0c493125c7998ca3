# TEST2: `status` was healthy before the first manager knew of the added ones

**Found by** a test that failed once on a busy machine.

**How it showed.** After `add-managers` and a healthy `status`, a second `add-managers` with the old file was accepted.

**Cause.** By reading: added managers that merely ran counted as healthy, although the first still led alone and its host could not stop. The command also took a poll without a leader for a list of one.

**Fix.** `status` reports a leader whose list is shorter than the file's, and `add-managers` needs the leader's answer.

**Cost.** None.

**Test.** `test_added_manager_that_the_leader_does_not_know_is_unhealthy`.
