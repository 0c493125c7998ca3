# KB12, PX10: another local user could keep the proxy or a replica from starting

**Found by** an independent model-run test of the proxy and the guards.

**How it showed.** With the proxy's socket name bound by another user, `up` failed with the false message that a proxy was running. With a read lock on
`node-0-0.lock`, the replica was "already running: pid=0".

**Cause.** Any user can bind an abstract socket name, and lock any file or directory that it can open. `flock` on a data directory blocked its server too,
and on the directory of `cluster.toml` it blocked `up` and `down` without end.

**Fix.** A proxy whose names are taken by an untrusted user adds a random suffix, and processes [search the listeners](HOST6.md) if no trusted proxy has the usual name. That part is ported from
[the unreleased commit](../unreleased-work.md). Lock files and data directories are closed to other users, existing ones at their next start. `up` and `down` lock
`commands.lock` in the data root, since the directory of `cluster.toml` must stay readable and may be read-only.

A socket in the file system was rejected: the processes of one host may have different copies of `cluster.toml`, and so share no directory.

**Cost.** A process on a host without a proxy lists the Unix listeners each time it looks for one.

**Test.** `test_another_user_cannot_keep_the_processes_from_starting`.
