# REP13: one broken link to the leading manager prevented a failover

**Found by** an independent model-run test of replication and the managers.

**Symptom.** One follower of three replicas reached only the standby managers. The primary crashed, and was not replaced
while the link was broken.

**Cause.** Replicas reported only to the leader, which keeps leading while it reaches a majority of the managers.

**Fix.** After an unanswered connection to a manager, a replica asks a manager that has answered to relay it there.
The replica names the target, because a standby on etcd does not know the leader. The messages are unchanged, so no
safety rule is involved. The leader's notice on the repaired link ends the relay.

**Cost.** The replica leaves the broken link after 2 to 3 s, and a failover in that time waits. Without a notice, the search for the
leader spends 4 s instead of 2 s on a manager whose host is silent.

**Test.** `ManagerRelayTest`.
