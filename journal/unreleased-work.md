# The unreleased commit 3736378

Commit 3736378 followed 0.3.0, and failed CI. Most of it is features and speed work that no independent test had seen, so 0.4.0 starts from 0.3.0 (c533c4f).
Its tree is commit 291d3cb, which a merge without changes keeps in the history. Its single commits are lost.

Its changelog and its records of failures were read for bugs that 0.3.0 has too, and its other journal entries were searched for them.

| Bug of 0.3.0 | What was taken |
|---|---|
| KB10, KB12: other local users | The fixes and their tests, without a fallback. [KB10](bugs/KB10.md) explains the test that failed CI. |
| [UNR1](bugs/UNR1.md): a reused membership version | The fix, with a new test. |
| A parallel test takes the port of a stopped cluster | The fix. The failure had appeared again in a run of the integration tests. |
| KB2, KB4, KB6, KB8, KB9, KB11, KB20, UNR2 (an interrupted Python call leaks) and UNR3 (cold clients collapse in one directory) | Each [bug's file](bugs/README.md) says whether it is fixed, and whether that fix is ported or new. |
| The deployment guide omits the commands that copy the files, and the proxy's access on a client host | The corrections. |

Left out: `wait_for_change`, the online `fs check`, automatic rebuilds, detours between proxies, the slow-host detector, external block pools, extended attributes,
read-only credentials and their rotation, the host journal, sliced writes, path lookups, the new module structure, and all measurements of these.

## Unfinished work for 0.5.0

These commits are in the history, but not in the tree. None has had an independent test or a full run of `scripts/test`.

| Last commit | Subject |
|---|---|
| 30a6674b | The host journal builds, and is untested. |
| ccdb5ee6 | Failure detection with monitor streams and the kernel's process states. |
| 014ca64d | Reads that the proxies confirm in one round trip. |
| 61edf260 | Learners, and `replace` through them. The last commit, a planner and a rebuilder, does not compile. With the reads above, `get_voter_tag` must not count a learner's paired replica. |
