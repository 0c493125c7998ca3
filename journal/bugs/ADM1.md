# ADM1: a manager's first restart after the upgrade discarded its stored changes

**Found by** an independent model-run test of the operator's tools.

**How it showed.** After an upgrade from 0.3.0, a durable write and a graceful stop, a node returned on an old disk and served old bytes. The managers had forgotten its persisted LSN, with every other small change since the upgrade.

**Cause.** A regression of the new format version. The migration rewrote `manager-state` as a new generation. `manager-changes` names its base by a hash that includes the generation, so it no longer matched, and was ignored.

**Fix.** A migration rewrites both copies under the same generation, and resumes if either copy is still old.

**Cost.** None.

**Test.** `FileStateStoreTest.ChangesBeforeAndAfterAnInterruptedMigrationSurvive`.
