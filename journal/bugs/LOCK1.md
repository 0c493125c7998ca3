# LOCK1: a forced recovery splits an update of other nodes if its only witness is absent

**Found by** an independent model-run test of the fix of [NODE1](NODE1-NODE5.md). 0.3.0 has it too.

**How it showed.** Node 0 lost two disks, and was forced from a lagging third while node 1 was down. Node 1 kept a durable update, and node 2 undid it.

**Cause.** No running server knew that the missing record had been persisted, so the other nodes rolled back as after a crash.

**Failed attempt.** Undoing nothing while a witness is absent fixes this, but splits the early updates in flight whenever the last disk does not lag (TERM3). The running servers have the same state in both cases. The undo stays the default, because only the case without lag can end with consistent data; `--old-disks` selects the other rule.

**Fix.** Before it stores an acceptance under which the nodes undo dependents although fewer than half of the disks remain, the manager needs an answer from every other node.
The command is refused while one is absent, and the election waits if one stops answering. The operator can override that with either rule: `--old-disks` or `--ignore-absent-nodes`.

**Cost.** Availability: after the loss of two of three hosts, both must be replaced before the command works without an option. One more poll per such recovery; not measured.

**Test.** `NodesAgreeIfOnlyAnAbsentNodeKnowsThatTheLastDiskLags` and `PausedWitnessTest`.
