# MNT15: a mount died with SIGFPE after `fs format --overwrite`

**Found by** an independent model-run test of the mount.

**How it showed.** A mount had seen other data on an added node. After the command had erased that, the mount's `df` omitted the node, and a later write killed the mount.

**Cause.** A client did not reload the group table for a node that it had examined, so it still counted 0 groups there. It then freed
blocks of that node, guessed wrongly that they were still free, and took a random number modulo 0.

**Fix.** A refill on a node without known groups reloads the table. So do `get_usage` and each sweep, while any group is not owned.

**Cost.** None unless a node holds other data.

**Tests.** `AdoptionTest`.
