# KB5, MNT11, MNT8: an open file kept its old size for good, and one unavailable node stopped all refreshes

**Found by** a model-run fault review (KB5), and an independent model-run test of the mount.

**How it showed.** Seconds after another mount's append, `sendfile`, `splice`, a mapping (KB5) and `io_submit` (MNT11) still ended at the
old size. With one node stopped, the mapping of a file on another node kept old bytes (MNT8).

**Cause.** Those reads use the kernel's size, which only a reply could change. The periodic check dropped pages, but left the
size, and it awaited each file in turn.

**First fix.** The check covers every open regular file, and raises its size as in [MNT1](MNT1-MNT2-MNT17.md). It has one task per node.

**Fix.** Such a read still missed an append for up to 500 ms: `fuse_direct_IO`, `filemap_splice_read` and `filemap_fault` return at the kernel's
size without a request. With the leases of [FS1](FS1.md), an append returns only after every other mount has raised that size.

**Cost.** Two reads per second for each open file, instead of for each one with cached pages, and the cost of leases.

**Tests.** `test_every_kind_of_read_sees_an_append_at_once`, `test_a_mapping_sees_an_appended_page_at_once`,
`test_an_idle_descriptor_gets_the_size_after_an_append`, `test_an_unavailable_node_does_not_stop_the_refresh_of_other_mappings`.
