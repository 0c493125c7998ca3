# TRACE2: a backup stopped a node whose primary had no link to the manager

**Found by** an independent model-run test of the core.

**How it showed.** The node served until `backup` ran. Afterwards every update timed out until the link was repaired (M1).

**Cause.** The client got the backup's marker from the manager. A node postpones such a client until a server supplies the entry (S9), but it asked only the node that the entry names, and a marker names none.

**Fix.** While messages are postponed, the primary asks one further replica every 100 ms: those of its own node, and then random ones. A primary that reaches no other server at all still waits.

**Cost.** Up to ten connections per second, only during such a wait.

**Test.** `MissedMarkerTest`.
