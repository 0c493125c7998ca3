# OX5: `salvage plan` refused a large summary

**Found by** an independent model-run test of the operator's tools.

**How it showed.** 7,200 updates of 1,000 scattered writes per node gave a summary of 291 MB.

**Cause.** The step files were read with the limit of small files, 256 MiB.

**Fix.** The limit is the file's size.

**Cost.** The plan needs memory in proportion to the summaries.

**Test.** `SalvageStepFilesTest.SummaryMayExceedTheLimitOfOtherFiles`.
