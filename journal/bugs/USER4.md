# USER4: after a write from a clock that was ahead, later writes changed no time (fixed)

**Found by** an independent model-run test of the mount. Release 0.3.0 has it too.

**How it showed.** One mount's clock was 3 s ahead. Another mount rewrote its file 1.1 s later. Both times stayed equal, so `rsync -a` kept the old contents.

**Cause.** Every update only raised the times, with `maximize`.

**Fix.** A write or truncation also reads the times. If one is ahead of its client's clock after the commit, a second update compares and replaces them.
Updates of a directory and allocations must commute, so they replace a future time only if the cached inode has it. A change of links then adds 1 ns.
A change of attributes reads the times as a write does, and its second update adds 1 ns to the change time.

**Failed attempt (OWN2).** The first fix let every write store its time. An independent model-run test delayed a write by pausing a node. It lowered both times by 2 s
although all clocks agreed, and `tar -g` omitted another mount's later write.

**What remained in 0.4.0.** Updates of directories and links, and allocations, leave a future time unchanged if their client has not read the inode since it was stored. A mount without a `--cache-timeout` reads
a directory before each update in it. A write also changes no time if the stored one lies between its start and its reply.
An update counter would close these gaps, but the inode has no free word.

**Cost.** The time of a file can decrease by the clock offset. Writes to one file now conflict, which makes them wait for each other only if their blocks
are on another node than the inode. With the first fix, whose writes conflicted too, 1,200 such writes from four mounts took 2.3 to 3.3 s, and 2.6 to 3.1 s before (three runs each on a busy machine).

**Outcome.** Format 4 has an [update count](../filesystem-update-counts.md), which the reported times include. Writes still replace a future time, because `rsync` compares whole seconds.

**Test.** `ClockOffsetTest`, with `ANewEntryChangesTheTimesThatItsClientHasNotRead`.
