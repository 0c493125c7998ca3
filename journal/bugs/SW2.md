# SW2: the export of another plan replaced the repaired chunks of a destroyed host

**Found by** an independent model-run review of the code.

**How it showed.** After a second plan had been exported to the same directory, the first plan could no longer export its node.

**Cause.** The directory `repair-N-I` had only the index of the repair in its name.

**Fix.** The name has a hash of the repair, so no other repair has it.

**Cost.** The repairs of abandoned plans stay in the output directory.

**Test.** `test_export_of_another_plan_keeps_the_chunks_of_a_destroyed_host`.
