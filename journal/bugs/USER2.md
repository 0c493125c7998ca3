# USER2: the writebacks of one file blocked those of all others, and their closes

**Found by** an independent model-run test of the clients.

**How it showed.** During an `msync` of 16 pages on a paused node, a file on another node kept its `flock` after `close`, and lost its lease.

**Cause.** Writebacks, readahead and `FUSE_RELEASE` share one FIFO queue, of which the kernel ran 12 requests.

**Fix.** The mount raises that limit to 65,535, and itself runs 12 writebacks per node, for its files in turn (`src/mount/writeback_queue.h`).

**What remains.** The protocol allows no higher limit, and `process_init_limits` caps that of a mount without `CAP_SYS_ADMIN` at the module parameter `max_user_bgreq`.

**Cost.** The mount keeps the bytes of the queued writebacks in its memory.

**Test.** `test_writebacks_to_a_stopped_node_delay_no_other_file`.
