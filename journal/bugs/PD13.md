# PD13: a rebuilt host and its former machine both voted

**Found by** an independent model-run test of deployments, on real processes.

**How it showed.** A cut-off host was rebuilt under its name, and the former machine returned. In a later partition each formed a majority with one other replica.

**Cause.** A replica's identity was its address.

**Fix.** The managers issue and store a generation for each process. They admit only the latest, and a primary accepts no earlier one than it has seen. A replica without a record votes only once the remaining replicas know its generation. A voter with a generation that a quorum has not known counts as restarted, since that quorum may have counted its predecessor.

[QY2](QY2.md) has the case in which the rebuilt host also has a built-in manager.

**Rejected.** Ending the earlier process. A delayed registration of a dead process could then end its live successor.

**Cost.** The admission of a restarted replica needs a sync of the managers.

**Test.** `RebuiltHostTest`; `verification/membership.pml`.
