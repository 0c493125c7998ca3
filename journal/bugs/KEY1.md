# KEY1: a change of the cluster token voided the proofs of running clients

**Found by** an independent model-run review of the manual and the tests.

**How it showed.** After new credentials and a revert, a node served old bytes, although a client answered the poll with a proof.

**Cause.** The key of the proofs derives from the cluster token.

**Fix.** The managers store the keys of the last eight tokens, and accept a proof under any of them.

**Cost.** The holder of a former token and of a current client credential can forge a proof, and stop a node. Emptying the managers' directories removes the former keys.

**Test.** `ClientWitnessTest.ProofOutlastsAChangeOfTheClusterToken`.
