# MGR5: two `add-managers` commands gave two leaders

**Found by** an independent model-run test of the managers.

**Symptom.** The first manager joined one pair of added managers, and restarted with the file of the other pair.

**Cause.** It accepted every file that had no former address.

**Fix.** It ignores a file that omits a majority of its stored list. That was incomplete; see [LATE4](LATE4-ADM8.md).

**Cost.** A manager that was down during forced moves of both others needs an emptied directory.

**Test.** `ConsensusTest.FileThatSharesNoMajorityWithTheStoredListIsIgnored`.
