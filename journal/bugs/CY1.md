# CY1: a voter lost a durable update to one flipped bit in its journal's last frame

**Found by** an independent model-run test of the core.

**How it showed.** The primary and one follower's proxy died while the other follower lagged. With one flipped bit in the last frame, the two followers elected a primary without the update, and the old primary erased the last copy when it returned.

**Cause.** The follower took the last valid frame for the end of the journal and stayed a voter, so the election asked nobody else. A voter that aborted an import read its own log back in the same way (only read).

**Fix.** A voter compares what it reads back with what it knows from memory. The proxy stores the LSN of each receipt in the memory that it shares with the follower, and only then loads the ballot tag. The follower withdraws its tag and only then loads that LSN, so it knows every receipt that counts. After an aborted import, the log must reach its earlier synced LSN. Otherwise the copy is damaged.

**Rejected.** To leave the voters after every recovery from the journal needs no shared memory, but a primary and a proxy that die together would then stop the node.

**Cost.** One store to shared memory per receipt. The links' version becomes 5.

**Test.** `JournalClusterTest.VoterNoticesADamagedLastFrame`, also with the rule disabled, and `test_damaged_journal_tail.py`. The check after an import has no test.
