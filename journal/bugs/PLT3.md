# PLT3: root's commands followed links of the service user

**Found by** an independent model-run test of the package.

**How it showed.** The service user placed a link at `cluster.toml.PID.tmp`. Root's `enlarge` overwrote the link's target and gave it to that user.

**Cause.** The temporary file had a predictable name, was opened without `O_EXCL`, and got its owner and mode by path. The same kind of mistake was in every other
file that root writes in the service user's directories: logs and their rotation, lock files, data directories, data files, and `cluster.toml` itself.

**Fix.** One rule in `config/paths.cc`: root follows a link only if root owns it, in any component of a path. It walks the path by descriptors, so replacing an entry
after its check has no effect. All those files go through it. The temporary file has a random name and `O_EXCL`, and gets its permissions by descriptor before its contents.
Logs have their own rotating sink, because spdlog's opens files by path.

| Rejected option | Why |
|---|---|
| `O_NOFOLLOW` | It covers only the last component, and `cluster.toml` may be a link. |
| `RESOLVE_NO_SYMLINKS` | A data root is often root's link to another disk. |
| Run the command as the owner of `cluster.toml` | Root's existing data, and a backup in root's directory, would become inaccessible. |

**Cost.** A few system calls per path component when root opens a file; none per commit. Root must name the target of another user's link, or take the link with `chown -h`.

**Tests.** The three `follows_no_link` tests of `test_root_commands.py`.
