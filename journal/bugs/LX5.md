# LX5: a timeout turned a valid item into an invalid argument

**Found by** an independent model-run review of the core, and shown on real processes.

**How it showed.** A client that was cut off during `enlarge` got `invalid_argument` for the new space.

**Cause.** The end of the wait for a manager validated the items against the old membership.

**Fix.** Only a confirmation makes an item invalid. Without one the minitransaction is aborted, after its timeout or 3 s, and the message still names the item and the limit.

**Cost.** While no manager answers, an item that really is out of range gives `kAborted`, which `execute_with_retry` repeats until its timeout.

**Test.** `ClientMembershipTest.ItemOutsideTheMembershipIsInvalidOnlyAfterAConfirmation`. It replaces a test that asserted the wrong answer.
