# RX7: a replaced replica of two served its old bytes

**Found by** an independent model-run test of elections, restarts and membership, on real processes.

**How it showed.** The host of the manager and of the remaining replica lost its disk. The replaced host booted before the new one, and the node served old bytes.

**Cause.** The replaced replica stored nothing when it was refused, and its membership outranked that of the manager's `cluster.toml`.

**Fix.** A refused replica first stores the decided membership. While the leader's file lists a replica that the membership has never had, only a majority of voters is a quorum without it.

**Rejected.** Letting the file win the merge, which would evict a member for good because of a wrong file.

**Cost.** A wrong address in the leader's file makes restarts wait, and `status` names it.

**Test.** `ReplacedReplicaTest`.
