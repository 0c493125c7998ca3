# OY2: a repeated `salvage export` accepted a cluster that had served since

**Found by** an independent model-run test of the operator's tools.

**How it showed.** The export succeeded, and its report was lossless, after a later commit.

**Cause.** Only the export of a node checked a fingerprint, and finished nodes were skipped.

**Fix.** Every export first checks all replicas of its host.

**Cost.** It scans their logs once more.

**Test.** `test_repeated_export_refuses_a_source_that_has_served_since_its_summary`.
