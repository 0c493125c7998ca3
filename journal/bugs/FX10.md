# FX10: `fs usage` reported a stopped node as available

**Found by** an independent model-run test of the file-system library.

**How it showed.** A node that stopped before the file system had adopted it was listed as available, and the command exited with 0.

**Cause.** A node without groups counted as available without a probe.

**Fix.** Every node is probed.

**Cost.** Such a node adds 2 s to the command.

**Test.** `GrowthTest.AStoppedNodeWithoutGroupsIsNotAvailable`.
