# MARK1: the old disks of one node made an intact node lose a durable write (partly open)

**Found by** a model-written test of a [lead](../leads.md).

**How it showed.** An early update of nodes 0 and 1 became durable, and a durable update of node 1 alone overwrote its bytes. Both nodes crashed within 20 ms, while no manager ran, and node 0 returned on an old disk.
Node 1 then served the bytes from before both updates, in 3 of 3 runs on real processes.

**Cause.** Node 1 retired the first commit when it received node 0's watermark, but logged that watermark 20 ms later. The second commit inherited no point.
After the restart the first commit was speculative again, and its undo replaced the bytes of the second.

**Fix.** A watermark that has retired a commit is logged before the next vote or commit. Node 1 is then a witness: in 3 of 3 runs it kept the write, and node 0 waited. [PAST2](PAST2.md) extends this to further watermarks.

**What remains.** If node 1 logs the second update before it receives the watermark, that update depends on node 0's point, and is undone with it.
The disks then equal those of a run in which node 0 crashed before its sync and no client had a durable result. This is [KB7(a)](KB7.md).

**Cost.** At most one more small record per vote or commit, and no more syncs. Not measured.

**Test.** `UnloggedWatermarkTest`, whose case without a delay is an expected failure.
