# FUZZ2: a malformed snapshot aborted the replay of the log

**Found by** the `node_state` fuzzer, in a run of the test suite.

**How it showed.** An uncaught `std::out_of_range` in `retire_commits`.

**Cause.** An edit gave a speculative commit of the snapshot the LSN of a later record, so that two waiters had one entry. Checksums keep damage from doing that.

**Fix.** Such a record is rejected as corrupt.

**Cost.** One lookup per replayed commit.

**Test.** `NodeStateTest.RejectsACommitWithAnLsnThatItsSnapshotContains`.
