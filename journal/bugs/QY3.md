# QY3: a withdrawn replacement takes effect after a restart (open)

**Found by** an independent model-run test of the fixes of [RX6](RX6.md) and [GX8](GX8.md).

**How it showed.** One disk stalled during `replace`, which failed and was withdrawn. After a crash of the cluster, the membership listed the new replica again, and the node waited for it.

**Cause.** The stalled disk had stored the replacement and not its withdrawal, which leaves no record. The leader drops a replacement only once the node has had a majority of voters, which it never has after a restart.

**Fix.** None yet.

**Test.** `SingleConfigurationTest.WithdrawnReplacementStaysWithdrawnAfterARestart`, an expected failure.
