# OP1: concurrent `replace` commands emptied every replica of a node

**Found by** an independent model-run test of the operator's commands.

**Symptom.** Three `replace --host` commands ran at once on a healthy cluster. All were stored, and every node had three
empty replicas.

**Cause.** Only the command checked that a majority remains, on a status that it had fetched before any change.

**Fix.** The leading manager runs `check_replacement` on its own view, and refuses a second change of a node while one
is being stored. The command uses the same function only to refuse early. Comparing membership versions would not have
been enough: two commands in sequence could still replace two unreachable replicas.

**Cost.** A replica can no longer be replaced while another replica of its node is down, except with
`--accept-data-loss`. The simulator's operator now repeats such a refused request, and passes the override when it moves
a replica with its disk.
A refusal fails the seed if the leader shows all other replicas as current, or if they have been current and free of faults for 5 s.

**Test.** `QuorumRuleTest.OnlyOneOfConcurrentReplacementsIsStored`,
`QuorumRuleTest.ReplacementWithoutARemainingMajorityNeedsTheOverride`.
