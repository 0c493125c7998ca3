# OUT3: a salvage called an intact copy damaged

**Found by** a model-run review of the assumptions about Linux.

**How it showed.** On a file system without `O_DIRECT`, it reported no copy and proposed `--zero-node`.

**Cause.** Every unclassified `errno` of an open or a read counted as damage.

**Fix.** Only `EIO`, `EBADMSG`, `EUCLEAN`, `ENODATA` and `EILSEQ` count. Any other fails the command with its cause.

**Cost.** None.

**Test.** `test_intact_copy_without_direct_io_is_not_called_damaged`.
