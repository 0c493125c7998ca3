# OP9: hosts that restored different backups formed one cluster

Found by an independent model-run test of the operator's tools. One host restored a later backup than the two others.
The cluster was healthy, and held a session's last update without its two earlier ones.

## Cause

Nothing in a restored directory named its backup.

## Fix

`restore` stores a hash of `backup.json` in each directory, and a replica sends it when it registers. The manager
records the first such hash as a marker in the failure log, and refuses a replica with another before it adopts anything
from it. That replica exits; without the manager it could neither follow a primary nor serve. A manager that has lost
its state can record a second hash. It then refuses every replica whose file or marker has the first, so the logs do not merge.
Empty the replica of the other backup and that manager.

A backup id in `cluster.toml` would refuse earlier, but `init --for-restore` would then need the backup, which changes
the documented procedure.

## Cost

A restore advances the failure epoch by one. A directory has two more small files.

## Directories that 0.3.0 or earlier restored

They name no backup. But every node of a backup has the same failure log, and each later backup has a further marker. The first start of such a
directory, which has promised no ballot yet, therefore stores a checksum of that log as its id. That id differs from the one that a later release's
`restore` gives the same backup, so the two do not mix either. A directory on which the earlier release has already run is not checked.

## Test

`tests/integration/test_mixed_restore.py`.
