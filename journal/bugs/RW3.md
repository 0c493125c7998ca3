# RW3: one reverted follower blocked `add-nodes` (open)

**Found by** an independent model-run test of the fix of [KW4](KW4-KW5.md), of which it is a regression.

**How it showed.** A follower restarts on a snapshot, and cannot reach its primary. All nodes serve, but `add-nodes` fails, claims that no node has half of its copies, and advises `salvage`.

**Cause.** That of [RW2](RW2.md), through `check_managers_unreplaced`.

**Fix.** Only of the message, which now names the reverted hosts and says to wait for the copy.

**Still open.** The refusal itself.

**Test.** `NodeIsAddedBesideARevertedFollowerThatCannotCatchUp` checks the message, and is an expected failure.
