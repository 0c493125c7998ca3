# QY3: a withdrawn replacement took effect after a restart

**Found by** an independent model-run test of the fixes of [RX6](RX6.md) and [GX8](GX8.md).

**How it showed.** One disk stalled during `replace`, which failed and was withdrawn. After a crash of the cluster, the membership listed the new replica again, and the node waited for it.

**Cause.** The stalled disk had stored the replacement and not its withdrawal, which leaves no record. The leader drops a replacement only once the node has had a majority of voters, which it never has after a restart.

**Fix.** The managers store the address and the version of the last eight withdrawn replacements of each node, and drop them when a replica reports one. A repeated command has a higher version. The report of the new replica itself is still adopted, because later managers may have decided the replacement.

**Rejected.** Skipping a withdrawn address in `cluster.toml` too. The file may be the only sign of a repeated command, so the restart still waits until `config --update` has corrected it.

**Cost.** None.

**Test.** `SingleConfigurationTest.WithdrawnReplacementStaysWithdrawnAfterARestart`; `verification/membership.pml` with `MANAGER_RESTART`.
