# LEASE3, LEASE4: a reader's lease blocked writes for the length of an outage

**Found by** an independent model-run test of the leases, before their release.

**How it showed.** Each write of a file gave `EIO` while another mount that had it open was dead and the node of its client record was down (LEASE3), or was cut off from only the file's node (LEASE4).

**Cause.** A lease ended only with its client's expiry, and a writer watched one lease at a time.

**Fix.** The writer watches all leases at once, and turns one that stays unacknowledged for its client's timeout into a plain hold, on the file's node alone. The mount
takes a new lease once it can refresh the file. Until then its writebacks are checked as after an expiry; see [FS1](FS1.md).

**Cost.** The mappings of a mount that is cut off keep old bytes meanwhile.

**Tests.** `LeaseTest.UnacknowledgedLeasesAreRevokedTogetherWithoutTheNodeOfTheirClients`, `LeaseTest.ARevokedLeaseKeepsItsFileOpenAndCanBeRenewed`.
