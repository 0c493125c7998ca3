# REP1, OP10, KB11: a copying or lagging follower counted as current

**Found by** an independent model-run test of replication, and another of the operator's commands.

**Symptom.** A graceful stop or `replace` removed a replica that the node needed. Updates timed out while `status`
called the node available.

**Cause.** Stops, `replace` and `status` counted voters, and a follower stays a voter while it copies a checkpoint or
lags.

**Fix.** They use `is_current`: a voter that is not catching up and whose disk is not full. A follower behind a slow
link cannot know its lag, so the manager marks one that has not synced what the primary reported as persisted 1 to 2 s
earlier. A stop does not depend on that threshold: it waits until a majority of the others has synced all that was
persisted when it began.

**Cost.** A graceful stop takes one more report interval of 10 ms, and as long as a lagging follower needs. Not
measured.

**Test.** `CurrentReplicaTest.StopWaitsForACopyingVoter`, `.CopyingVoterPermitsNoReplacementAndMakesNoMajority` and
`.LaggingFollowerIsReportedAndAwaitedByAStop`.
