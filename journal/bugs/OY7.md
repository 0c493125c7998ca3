# OY7: a salvage tears a durable update whose parts all survive (partly fixed)

**Found by** the salvage check of a fault run; an independent model-run test of the operator's tools gave it a script.

**How it showed.** One follower of node 1 crashed between its vote and the commit record. Node 0 committed, released the outcome and wrote a checkpoint. Then the two other disks of node 1 were destroyed. The salvage omitted the vote, and listed it as undecided.

**Cause.** A participant releases an outcome once a majority of each other participant has persisted it. The plan also read only the chosen copy of each node.

**Fix.** A durable commit on any copy of the chosen history decides the vote. And a primary reports a committed vote as unresolved while a follower may have the vote and has not synced the commit record, so the other participants keep the outcome.
That follower may have all that was sent to it, and every record of an earlier ballot. The primary keeps the oldest 1,024 such votes, so an absent follower costs a bounded amount of memory.

**Still open** if the node gets another primary after the commit, beyond those 1,024 votes, for a follower that crashes while it catches up through old votes, and for a reverted disk. Every copy may then have released the update.
Take a second run, in which node 0 never gets the prepare, the client reports an abort, and a single-node update writes the same bytes to node 0. After node 0's checkpoint the surviving disks of both runs have the same images, the same open vote, and no other record of the attempt. The first run needs a commit, and the second an abort, so no rule of the salvage is right in both. The checks therefore keep their exemption for a listed vote with a missing participant.

**Rejected.** Keeping each outcome that an absent replica lacks: the memory grows with every multi-node update for as long as that replica is down.
Logging the primary's list would cover a new primary, but none of the other cases; that was not built.
No variant would give an untorn result if a later update spans the same nodes: its part on the incomplete node is destroyed, and the other nodes keep theirs.

**Cost.** While a replica is absent, other nodes keep up to 1,024 outcomes for it, and keep asking its node for progress. A reply that releases nothing is no longer logged.

**Test.** `SalvagePlanTest.CommitOnAnUnchosenCopyDecidesAVote`, `test_durable_update_with_a_surviving_vote_is_not_torn`, whose case with a new primary expects the remaining failure.
