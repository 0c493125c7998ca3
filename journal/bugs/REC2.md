# REC2: an earlier failover hid a later loss

Found by an independent model-run test of forced recovery and old disks.

**Symptom.** A node failed over with all its records, and later served from an older disk. A client that had seen the missing
durable updates read old bytes without a data-loss error. A session with an early result got no rollback notice, and
`wait_until_durable` succeeded.

**Cause.** `FailureLog::is_lost` consulted only the first entry after the point's ballot. Also, a failure entry raises the known
persisted LSN to the start of its ballot, which proves no loss, so the next entry was compared with nothing.

**Fix.** A point is lost if any entry of a later ballot ends before it. Each new entry is also compared with the end of the
node's previous entry, which was persisted. Every holder of the failure log is thus a witness, new clients included.
Comparing with all earlier entries would be quadratic and finds nothing more: a higher, older end is already recorded as lost.

**Cost.** `is_lost` is linear in the node's entries after the point's ballot, of which there are usually none. Not measured.

**Tests.** `DurabilityTableTest.EarlierFailoverHidesNoLaterLoss`, `DataLossTest.EarlierFailoverHidesNoLaterLoss`.
