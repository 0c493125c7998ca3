# SALV2: two histories with equal LSNs had one salvage fingerprint

**Found by** an independent model-run review of the operator's tools.

**How it showed.** A cluster was restored twice, with one different write each time. Both salvages had the same plan, so a second export into the same directory would have kept the first one's bytes.

**Cause.** The fingerprint covered the log id and the LSNs, which a repeated restore or a revert reuses.

**Fix.** It also hashes the checkpoint's snapshot and every later record.

**Cost.** Each step reads a source's log once more.

**Test.** `RepeatedRestoreTest.HistoriesWithEqualLsnsAreDifferentSalvages`.
