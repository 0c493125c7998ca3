# MGR6: a manager on the copy of a peer's directory counted at once

**Found by** an independent model-run reading of the fix of [QY2](QY2.md), and reproduced in simulation.

**How it showed.** A manager on the copy of a second one's directory elected a leader with it, while the third could have led beside the former machine.

**Cause.** The state has the generations of all addresses, and a directory did not store its own address.

**Fix.** It does. The state of a peer counts as empty, and is kept only as evidence. A directory of 0.5.0 gets its address with its first write.

**Cost.** Such a manager needs both peers for its first admission, as an empty one does.

**Test.** `ConsensusTest.DirectoryOfAPeerCompletesNoMajority`. The longer state shifted `RestartedVoterKeepsItsPromise` onto an instant at which the frozen manager had not yet reported its election. The test now lets it do so before it waits for its deposition.
