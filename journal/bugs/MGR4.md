# MGR4: an obsolete list of 0.3.0 kept a manager out after the upgrade

**Found by** an independent model-run test of the managers.

**Symptom.** The manager had missed a move to a formerly used address, and ignored the current file. The fix of OP5 had
introduced this.

**Cause.** The stored override was always converted, although 0.3.0 applied it only to an unchanged file.

**Fix.** It is converted only if the file equals one of its two lists.

**Cost.** None.

**Test.** `ConsensusTest.OverrideOfVersion1IsIgnoredIfTheFileHasChanged`.
