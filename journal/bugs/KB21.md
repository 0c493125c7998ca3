# KB21: a failback stops a node if the manager fails

**Status.** Open. No fix has been attempted yet.

**Found by** the promise check, and reproduced by an independent model-run test of replication and the managers.

**Symptom.** The only manager crashes just after it starts a failback. Three healthy replicas then commit nothing.

**Cause.** `NodeSupervisor::schedule_failback` sends `HandOver` before the next ballot is stored.

**Possible fix, untested.** Store the ballot first. That only narrows the window: the managers can still fail before the
failure entry.

**Test.** Expected to fail: `ElectionKnownBugsTest.NodeServesIfTheManagerCrashesAtAFailback`.
