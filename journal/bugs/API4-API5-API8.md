# API4, API5, API8: asynchronous writes were reordered or lost, and a mapping undid a write of its own mount

**Found by** an independent model-run test of the clients.

The fixes of other bugs cover these three.

| Id | How it showed | Cause | Fix | Test |
|---|---|---|---|---|
| API4 | One `io_submit` append of 6 MiB stored its parts in the wrong order. | The kernel sent all parts at once, and each was an append. | [KB2](KB2-MNT13.md) turns off `FUSE_ASYNC_DIO`. | `test_a_large_asynchronous_append_keeps_the_order_of_its_parts` |
| API5 | With `--page-cache`, a power loss undid a completed `io_submit` write with `O_DIRECT` and `O_SYNC`. | Neither the kernel nor the mount synced it. | [MNT6](MNT6-PUB5-LIM3.md) makes every write durable. | `test_no_update_returns_before_it_is_durable` |
| API8 | A store through a mapping undid a synced `pwrite` of other bytes of its page, on one mount. | A fault during the write read the old page, which was written back whole. | [KB14](KB14.md) writes back only changed bytes. | `test_a_writeback_keeps_the_bytes_of_another_mount` |
