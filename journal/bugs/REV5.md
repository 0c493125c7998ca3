# REV5: a proxy confirmed a deposed primary's read for a dead follower

**Found by** an independent model-run review of the core, and shown on real processes.

**How it showed.** A paused proxy resumed after its follower had died and restarted on a copy of its directory. It answered the old primary's read round before it noticed the close, and the read returned old bytes.

**Cause.** A receipt relied on the seal alone, and the follower had sealed a copy. The same gap (REV1, only read) let a primary with reverted memory fall back from outdated tags to a read round that the proxy answered.

**Fix.** One rule for all three answers of a follower: a receipt carries the ballot tag that the follower publishes when the receipt is sent, and the primary ignores it unless it knows that tag. That covers receipts for batches too. A follower without a tag gets no journal.

**A revert of the primary's memory within `primary_timeout`** changes no tag (KB7(e)). Each `Append` therefore has a sequence number, and after a repeated one neither the follower nor its proxy answers. A receipt also returns the LSN that the primary had sent before the read round, which exposes one that was in flight (`ReadRoundOfARevertedPrimaryGetsNoReceipt`, `FollowerLeavesAPrimaryThatRepeatsAnAppend`). That costs about 4 bytes per `Append` and 8 per receipt.

**Open.** A client's proxy still confirms such a primary's reads by the tags, until its next message reaches the followers (`TagsConfirmNoReadOfAPrimaryThatLacksARecord`, an expected failure). No fix was built.
A tag that changes with each batch would end the reads in one round trip on every node that has updates. The alternative is to publish the follower's position beside its tag, with the proxy's held batches,
return it in each confirmation, and let the client compare it with positions in the primary's reply.

**Cost.** 8 bytes per receipt. After a follower has lost its primary, receipts count again from its next own answer.

**Test.** `JournalClusterTest.ReceiptForADeadFollowerConfirmsNoRead` and `ReceiptForADeadFollowerCommitsNoUpdate`, each also with the rule disabled. The tag now also covers the scenario of `DeposedPrimaryGetsNoReceipt`, so `JournalLinkTest.RecoverySealsTheFile` guards the seal.
