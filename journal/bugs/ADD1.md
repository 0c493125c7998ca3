# ADD1: a new replica could get the address of an added manager that had not connected yet

**Found by** a model-run repetition of the script that runs `add-nodes` with a file from before `add-managers`.

**How it showed.** In one of two runs, `add-nodes` was accepted, and no server could update its file afterwards.

**Cause.** The leader checks new addresses against its list of managers, which grows only when an added manager connects.

**Fix.** `add-managers` first tells the leader the new addresses. It keeps them in memory, so the gap returns if it restarts before an added manager has connected.
On etcd (BACK4) a leader also reserves the managers of its own file, and `replace --manager` sends it the new address. The gap stays for a later leader that was started with the outdated file.
Storing the addresses would change the manager state, and was not tried.

**Cost.** One more request per `add-managers`.

**Test.** `LostStoreTest.AddressOfAnAddedManagerStaysReserved`.

**Outcome.** Fixed after 0.4.0: the membership stores the list of managers. See [membership-without-overrides.md](../membership-without-overrides.md).
