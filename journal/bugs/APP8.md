# APP8: after 64 closes of files on a down node, every removal and rename of the mount blocked

**Found by** an independent model-run test of the clients.

**How it showed.** A rename on a running node waited for about `--timeout`. `statfs` did so after one such close.

**Cause.** Both wait for the closes that may free space, whichever node those need.

**Fix.** A close delays a removal only in its first 500 ms, and `statfs` only in its first 5 s.

**Cost.** `df` can omit the space of a removed file whose release takes over 5 s.

**Test.** `test_closes_on_an_unavailable_node_block_no_call_on_another`.
