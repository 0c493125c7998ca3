# ADD1: a new replica could get the address of an added manager that had not connected yet (partly open)

**Found by** a model-run repetition of the script that runs `add-nodes` with a file from before `add-managers`.

**How it showed.** In one of two runs, `add-nodes` was accepted, and no server could update its file afterwards.

**Cause.** The leader checks new addresses against its list of managers, which grows only when an added manager connects.

**Fix.** `add-managers` first tells the leader the new addresses. It keeps them in memory, so the gap returns if it restarts before an added manager has connected.
On etcd the leader has no list, so the gap stays open after any restart, and after `replace --manager` (BACK4). Nothing was tried for that.

**Cost.** One more request per `add-managers`.

**Test.** `ConsensusTest.ReplicaCannotHaveTheAddressOfAnAddedManagerThatHasNotConnected`. `AddressOfAnAddedManagerStaysReservedAfterARestart` is expected to fail.
