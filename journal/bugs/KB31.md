# KB31: a replaced only manager led again after a restart

**Found by** an independent model-run test of the operator's commands.

**Symptom.** The old host restarted its manager and the old copy of a sole replica, and served old bytes.

**Cause.** Nothing told the old manager of its replacement.

**Fix.** Replicas record the replaced address in their stored membership. An only manager asks absent replicas for it,
350 ms after it starts to lead and then every 5 s, and exits with 2. One case remains: if the old host reaches no
replica that knows, its disks and messages equal those of a run in which nothing was replaced and the other hosts are
down, in which the node must serve. A manager that has lost its directory and starts with a file from before `add-managers` likewise leads until
another manager connects to it.
Running replicas that have heard of several managers ignore it (`QuorumRuleTest.ReplicasIgnoreAnEmptiedManagerThatLeadsAlone`).
`replace` also refuses a sole replica that is paused (`QuorumRuleTest.PausedSoleReplicaIsNotReplaced`), or that answers the
command although the managers do not hear it. One that nobody reaches looks stopped.

**Cost.** One connection attempt per absent replica every 5 s.

**Test.** `test_replaced_only_manager_exits_when_it_restarts`.
`DirectoryAddressTest.SourceOfAMoveDoesNotStartAgain` and `test_whole_host_moves_and_its_old_directories_do_not_serve` cover the isolated host.

**Outcome.** The remaining case was fixed after 0.4.0. The argument overlooked that a move can write to its source: `minitx release` does. A source that is also reverted to before its release is an old disk without a witness. See [membership-without-overrides.md](../membership-without-overrides.md).
