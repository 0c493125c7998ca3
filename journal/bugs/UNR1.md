# UNR1: a client refused the bytes of an enlarged node after the managers had lost their state

**Found by** the simulator, on [the unreleased commit](../unreleased-work.md), from which the fix is ported.

**How it showed.** A legal item failed as an invalid argument.

**Cause.** Managers without their state reuse a membership version, and told a client with that version that nothing had changed.

**Fix.** A subscriber names its membership by a digest.

**Cost.** One hash of the membership per new subscription, on each side.

**Test.** `SubscriberWithAnotherMembershipOfTheSameVersionGetsTheCurrentOne`.
