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

Left out of 0.4.0: `wait_for_change`, the online `fs check`, automatic rebuilds, detours between proxies, the slow-host detector, external block pools, extended attributes,
read-only credentials and their rotation, the host journal, sliced writes, path lookups, the new module structure, and all measurements of these.

0.5.0 has since gained the online `fs check`, external block pools, extended attributes, the host journal and the module structure.

## Unfinished work for 0.5.0

These commits are in the history, but not in the tree. Neither has had an independent test or a full run of `scripts/test`.

| Commit | Subject |
|---|---|
| 007f8f58 | Learners, and `replace` through them. It predates the [reads that the proxies confirm](proxy-confirmed-reads.md), with which `Primary::get_voter_tag` must not count a learner's paired replica, and the [host journal](host-journal.md). |
| 61edf260 | A planner of moves and a rebuilder, on top of that commit. It does not compile. |
