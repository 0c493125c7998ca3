# CZ1: a power loss destroyed a sole replica whose `manifest.1` was damaged or removed

**Found by** an independent model-run test of the core, with power losses on real processes.

**How it showed.** After one flipped bit in `manifest.1`, or its removal, a power loss during the next checkpoint left no valid copy. The node no longer started.

**Cause.** An update of a mirrored file always overwrote copy 0 first. Nothing read copy 1 while the replica ran, and its removal even triggered that update.

**Fix.** A copy is overwritten only while the other is valid. A removed copy is written first. Otherwise a worker thread reads copy 1 and checks its checksum, and a damaged one is written first.
The managers' state and the membership use the same class. A value within one sector cannot tear, and is not read.

**Rejected.** A periodic check of the copies leaves the same window between two checks.

**Cost.** One more read of the file for each checkpoint, and for each write of a manager's state or a membership above 480 bytes.

**Test.** `MirroredFileTest.PowerLossLeavesTheOldOrTheNewValue`.
