# SIM3: `replace` was refused in the millisecond after a failback

**Found by** the simulator, in 4 of 50,000 seeds.

**How it showed.** A healthy node was said to need the replica. Nothing is lost, and the command can be repeated.

**Cause.** In the one seed that was traced, the other follower reported a catch-up while it joined the new primary.

**Fix.** If the voters that are missing only have to join the primary and receive the end of its log, the refusal is `unavailable`. The command
then polls for up to 10 s. Waiting for the failure entry would not do: the third replica can join after it.

A later seed showed a second cause: a replica that had just reconnected to the manager counted as down until its admission. The manager now evaluates the rule again
before it sends a refusal, and answers `unavailable` if the result differs.

**Cost.** If such a voter stays behind, the refusal takes those 10 s.

**Test.** `QuorumRuleTest.ReplacementIsRetriedWhileAVoterJoinsANewPrimary` evaluates the rule after every event of a failback.
`ReplacementIsRetriedWhileAReplicaAwaitsItsAdmission` has the second cause.
