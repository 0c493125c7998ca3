# GROW1: the failure log grows without bound (open)

**Symptom.** 101 restarts of 200 nodes left 20,400 entries, and connecting took 3 times as long in 0.4.0. The log has not changed since.

**Cause.** Each start of a primary appends an entry. Any process may hold a point of any earlier ballot, and only that ballot's successor entries tell whether it is lost (S9). So every copy keeps all entries.

**Why it is open.** Dropping entries needs a stored floor that every node has applied and checkpointed, and that no open vote, kept outcome or backup needs. A replica from before the floor
must copy its primary's state, and a client from before it must get an error. That changes a safety rule and several formats, and was not built.

**Test.** `FailureLogDropsEntriesThatNothingNeeds`.
