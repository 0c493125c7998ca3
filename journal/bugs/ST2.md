# ST2: a restart after mostly-zero writes needed memory without a bound

**Found by** an independent model-run test of the storage engine.

**How it showed.** A 64 MiB node that served in 90 MiB needed 2,692 MiB to restart, and aborted at every start under `ulimit -v`.

**Cause.** Records are stored without their runs of zeros, and only their stored size made a checkpoint due. Replay kept every write to an unloaded chunk.

**Fix.** The length of the writes makes a checkpoint due too. The kept writes of a chunk are merged whenever they have doubled.

**Cost.** Such loads cause more checkpoints; not measured.

**Test.** `ResourceBoundTest.LargeWritesOfASmallRecordMakeACheckpointDue` and `DeferredWritesTest.OverwritesDoNotAccumulate`.
