# RW3: one reverted follower blocked `add-nodes`

**Found by** an independent model-run test of the fix of [KW4](KW4-KW5.md), of which it is a regression.

**How it showed.** A follower restarts on a snapshot, and cannot reach its primary. All nodes serve, but `add-nodes` fails, claims that no node has half of its copies, and advises `salvage`.

**Cause.** That of [RW2](RW2.md), through `check_managers_unreplaced`.

**Fix.** `add-nodes` needs no proof while every node serves, and otherwise that of RW2. A remaining refusal names the reverted hosts.

**Cost.** None beyond that of RW2. While a node waits beside a reverted host that all others have used, no node can be added.

**Test.** `NodeIsAddedBesideARevertedFollowerThatCannotCatchUp`, and `test_refusal_of_a_new_node_names_the_reverted_host` for the message.
