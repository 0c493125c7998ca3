# REV5: a proxy confirmed a deposed primary's read for a dead follower

**Found by** an independent model-run review of the core, and shown on real processes.

**How it showed.** A paused proxy resumed after its follower had died and restarted on a copy of its directory. It answered the old primary's read round before it noticed the close, and the read returned old bytes.

**Cause.** A receipt relied on the seal alone, and the follower had sealed a copy. The same gap (REV1, only read) let a primary with reverted memory fall back from outdated tags to a read round that the proxy answered.

**Fix.** One rule for all three answers of a follower: a receipt carries the ballot tag that the follower publishes when the receipt is sent, and the primary ignores it unless it knows that tag. That covers receipts for batches too. A follower without a tag gets no journal.

**Open.** A revert of the primary's memory within `primary_timeout` changes no tag (KB7(e)). That needs log positions in the confirmations.

**Cost.** 8 bytes per receipt. After a follower has lost its primary, receipts count again from its next own answer.

**Test.** `JournalClusterTest.ReceiptForADeadFollowerConfirmsNoRead` and `ReceiptForADeadFollowerCommitsNoUpdate`, each also with the rule disabled. The tag now also covers the scenario of `DeposedPrimaryGetsNoReceipt`, so `JournalLinkTest.RecoverySealsTheFile` guards the seal.
