# USER8: a daemon's offset was wrong after an append that followed another mount's truncation

**Found by** an independent model-run test of the clients.

**How it showed.** The offset was 1,010 and the size 10. The process that had opened the file had exited.

**Cause.** The mount lowered the kernel's size only through a descriptor of a thread that had opened the file.

**Fix.** It also uses `open_by_handle_at`. [MNT1](MNT1-MNT2-MNT17.md) has what remains.

**Cost.** None.

**Test.** `test_an_append_starts_at_the_size_after_its_opener_has_exited`.
