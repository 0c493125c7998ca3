# REV4: the hand-over for an image on disk stopped a serving node

**Found by** an independent model-run test of leads from a code review, on real processes.

**How it showed.** The only manager crashed during that hand-over, and the node waited for it.

**Cause.** Only failbacks required that the managers could lose a member.

**Fix.** Both optional hand-overs share that test.

**Cost.** With one manager, or two of three, a primary whose image is on disk keeps its role, and its requests wait for the load.

**Test.** `ImageLocationTest.PrimaryOnDiskKeepsItsRoleIfTheManagersCannotLoseAMember`.
