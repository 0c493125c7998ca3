# SWEEP1: a test of the sweeper raced with the sweeper

**Found by** a full run of the tests: `SweeperTest.FinishesTheRemovalsOfDeadClientsWithinOneTimeout` failed under AddressSanitizer. The plain build failed in 6 of 540 runs.

**Cause.** The test asserts that a killed client has left its removal unfinished. `run_until_idle()` advances the clock before that assertion, so a scan of the sweeper could finish the removal first. The product was right.

**Fix.** The test pauses the sweeper until that assertion. The deadline that it checks is unchanged.

**Cost.** None.

**Test.** It passed 1,200 of 1,200 runs.
