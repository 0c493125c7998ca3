# W18: ballots can run out, and a copy can repeat (open)

**Found by** a review of the documented limits against the promises.

**Symptom.** A node that has used its 1,048,575 ballots elects no primary. A copy repeats if the log written meanwhile exceeds both 4 GiB and the checkpoint.

**Cause.** A ballot has 20 of an LSN's 64 bits. The log that a copy may keep is [bounded](REP3-ST3-CORE5.md), so that one follower cannot fill the other disks.

**Fix.** None was tried for either limit. More ballots need a wider LSN in every format and message, because clients, other nodes and backups hold LSNs
that must keep their order. Instead, the known loops of elections now back off ([CORE4](CORE4.md), [HIST12](HIST12.md)): at one per 8 s, the ballots last 97 days.
The primary of the last ballot no longer resigns for a failback or a stalled disk ([KB21](KB21.md)).

**Considered, not built.** The highest 16th of the LSNs could use 36 bits for the index, which keeps the order of all LSNs and gives 16 million more ballots. That only moves the limit, so the test would still fail,
and it would misread a node that has passed ballot 983,040. No ordered 64-bit LSN has room for every ballot, and a reset must reach every client and backup, which is what a salvage does.

**Cost.** None.

**Test.** Expected to fail: `LastBallotTest.NodeElectsAPrimaryAfterItsLastBallot`.
