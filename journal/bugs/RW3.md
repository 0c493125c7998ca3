# RW3: one reverted follower blocked `add-nodes`

**Found by** an independent model-run test of the fix of [KW4](KW4-KW5.md), of which it is a regression.

**How it showed.** A follower restarts on a snapshot, and cannot reach its primary. All nodes serve, but `add-nodes` fails, claims that no node has half of its copies, and advises `salvage`.

**Cause.** That of [RW2](RW2.md), through `check_managers_unreplaced`.

**Fix.** That of RW2. A remaining refusal names the reverted hosts, and says to wait for the copy or to return its disk.

**Test.** `NodeIsAddedBesideARevertedFollowerThatCannotCatchUp`.
