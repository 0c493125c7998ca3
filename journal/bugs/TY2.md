# TY2: `cutover` accepted an outdated summary of a manager

**Found by** an independent model-run test of the fixes of the operator's tools.

**How it showed.** Only the manager knew that a reverted sole replica lacked an update. With its summary from an abandoned salvage, or from an unmounted disk, the report was lossless and every step succeeded.

**Cause.** Only replicas had a fingerprint. It is a remainder of [GX3](GX3.md) and [GX7](GX7.md).

**Fix.** A manager's summary has a hash of its evidence, which `export` and `cutover` compare.

**Cost.** A salvage must be repeated from its first step if a manager has run and learned more meanwhile.

**Test.** `test_salvage_of_outdated_manager.py`.
