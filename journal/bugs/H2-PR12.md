# H2, PR12: a silent coordinator's locks waited for a timer

Found by independent model-run tests of recorded histories and of the protocol.

**Symptom.** A read waited 2 s for the locks of a silent client whose update had been retried, and 150 ms if it allocated from a
bitmap of 16 MiB, although every participant had voted.

**Cause.** A younger waiter did not poll before the attempt's arrival timeout. That timeout doubled with every attempt, also after
refusals and failovers, and counted bytes that are never sent.

**Fix.** A waiter polls after 4 ms at most, or two round trips if that is longer. Before the arrival timeout such a poll forces no
abort, so slow prepares still commit. The timeout counts only sent bytes, and doubles only after an abort.

**Cost.** Additional polls for slow attempts that block a request. Not measured.

**What remains.** If a prepare is missing, the locks stay until the arrival timeout: a prepare that is still in transit and one that
will never come look the same.

**Tests.** `ResolutionTest.LongArrivalTimeoutDelaysNoAttemptWithEveryVote`, `AttemptTimingTest`.
`YoungerWaiterForcesAnAbortOnlyAfterTheArrivalTimeout` guards the slow prepares. `SilentCoordinatorWithAMissingPrepareBlocksAWaiterLittle` is expected to fail.
