# OY7: a salvage tears a durable update whose parts all survive (partly fixed)

**Found by** the salvage check of a fault run; an independent model-run test of the operator's tools gave it a script.

**How it showed.** One follower of node 1 crashed between its vote and the commit record. Node 0 committed, released the outcome and wrote a checkpoint. Then the two other disks of node 1 were destroyed. The salvage omitted the vote, and listed it as undecided.

**Cause.** A participant releases an outcome once a majority of each other participant has persisted it. The plan also read only the chosen copy of each node.

**Fix.** A durable commit on any copy of the chosen history now decides the vote.

**Still open** once every copy has released the update. Take a second run, in which node 0 never gets the prepare, the client reports an abort, and a single-node update writes the same bytes to node 0. After node 0's checkpoint the surviving disks of both runs have the same images, the same open vote, and no other record of the attempt. The first run needs a commit, and the second an abort, so no rule of the salvage is right in both. The checks therefore keep their exemption for a listed vote with a missing participant.

**Rejected.** Keeping an outcome until every replica of every participant has it. Neither variant was built.

| Variant | Problem |
|---|---|
| Keep each outcome that an absent replica lacks | The memory grows with every multi-node update for as long as that replica is down. |
| Keep only the outcomes of the votes that were sent to it before its crash | It is bounded, and would fix the test's case. But a follower that catches up passes through every vote since its crash, and can crash with any of them open. So can a reverted disk. A new primary also does not know what its predecessor has sent. |

Neither would give an untorn result if a later update spans the same nodes: its part on the incomplete node is destroyed, and the other nodes keep theirs.

**Cost.** None.

**Test.** `SalvagePlanTest.CommitOnAnUnchosenCopyDecidesAVote`. `test_durable_update_with_a_surviving_vote_is_not_torn` expects the remaining failure.
