# PB1: after a restart of the mount, an old file handle opened another file

**Found by** an independent model-run test of failures that other systems have reported.

**How it showed.** `open_by_handle_at` read and overwrote another file. An overlay with `index=on` showed one file's bytes under another name.

**Cause.** A FUSE handle is the node id, and each mount process counted those from 1.

**Fix.** The ids start at a random number of 63 bits, so an old handle gives `ESTALE`.

**Cost.** None.

**Test.** `test_a_file_handle_of_an_earlier_mount_opens_no_other_file`.
