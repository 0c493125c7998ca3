# D10: the log of a follower with slow checkpoints had no bound

**Found by** an independent model-run review of the manual, which both stated the bound and exempted followers from it. A unit test reproduced it.

**How it showed.** With slow reads on a follower's disk, its log reached 12 MiB under a limit of 2 MiB. Its disk use and its restart time grew with it.

**Cause.** The primary held back records only from a follower that was catching up ([KB34](KB34.md)), never from a voter.

**Fix.** A voter with a full log gets no more records until its checkpoint is complete. It still syncs all that it has received, so it delays no early result's durability.

**Cost.** Updates wait for that checkpoint if the quorum needs the follower. Otherwise the follower falls behind, and may need a copy. Not measured.

**Test.** `FollowerLogLimitTest`.
