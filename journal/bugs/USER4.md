# USER4: after a write from a clock that was ahead, later writes changed no time

**Found by** an independent model-run test of the mount. Release 0.3.0 has it too.

**How it showed.** One mount's clock was 3 s ahead. Another mount rewrote its file 1.1 s later. Both times stayed equal, so `rsync -a` kept the old contents.

**Cause.** Every update only raised the times, with `maximize`.

**Fix.** A write, a truncation and a new hole store their time whatever the inode has. Updates of a directory and allocations must commute,
so they keep `maximize` unless the cached inode has a time in the future. They then replace it, and a change of attributes or links adds 1 ns to it.

**What remains.** Those other updates leave a future time unchanged if their client has not read the inode since it was stored. A mount reads
a directory before each update in it. An update counter would close the gap, but the inode has no free word.

**Cost.** The time of a file can decrease: by the clock offset, or by the delay of one of two concurrent writes. Writes to one file now conflict,
which makes them wait for each other only if their blocks are on another node than the inode. That was not measured.

**Test.** `ClockOffsetTest`.
