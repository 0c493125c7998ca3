# RX1: commits waited for a manager after a partition of 8 s

**Found by** an independent model-run test of elections, restarts and membership, on real processes.

**How it showed.** While no manager ran, a follower was cut off and returned. The loss of the other follower then stopped all commits.

**Cause.** The primary excluded the follower although no manager could store that, and only a manager ends an exclusion.

**Fix.** An exclusion starts only while the primary is registered with a leader. For one that a manager may have stored, the primary's status names the wait.

**Cost.** None.

**Test.** `ExclusionTest.NoExclusionStartsWithoutAManager` and `PrimaryNamesTheWaitForTheStoredEnd`.
