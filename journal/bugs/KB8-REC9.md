# KB8, REC9: a graceful stop left no witness of the last updates

**Found by** an independent model-run test of replication, and another of recovery.

**Symptom.** After `down`, a node restarted on old disks and served. KB8: its replicas were not scheduled for 0.6 s.
REC9: clients committed after the manager's exit.

**Cause.** `down` stopped the managers of a whole cluster first. Their last poll also treated a replica that had not
answered within 300 ms as gone.

**Fix.** `down` always stops the managers last, so they receive each replica's final report. A stopping leader repeats
its poll while a node has no serving primary that answered and a connected replica that did not.

**Cost.** A paused primary delays the stop of the leading manager by up to 10 s.

**Test.** `CurrentReplicaTest.StoppingManagerWaitsForThePersistedLsnOfALatePrimary`,
`test_down_stops_the_managers_after_the_replicas`.
