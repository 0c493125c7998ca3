# OP17, OP18: a replica that moved back got its former address

**Found by** an independent model-run test of the operator's commands.

**Symptom.** OP17: the former process still ran at that address, counted as a voter with its old log, and a durable
update was lost. OP18: `config --update` kept the directory that the file had for the address, so a sole replica started
on old data.

**Cause.** An address identifies a replica, and `replace` assigned addresses again.

**Fix.** The manager refuses a former address in `replace` and `add-nodes`, and the commands skip such addresses.
Clearing the voter flag on a refusal would not work: a partitioned process receives none. A membership in which 0.3.0
reused an address still loads.

**Cost.** A replica that moves back gets a higher port.

**Test.** `MembershipMergeTest.FormerAddressIsNeverAssignedAgain`,
`QuorumRuleTest.MoveBackToARunningFormerVoterLosesNoUpdate`.
