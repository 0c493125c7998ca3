# LIB1: `load` refused the file system in its own input

**Found by** an independent model-run test of the fixes of the clients and of restores.

**How it showed.** The load of an image of node 0 into an empty cluster stopped after 8 MiB.

**Cause.** Since the fix of [TOOL1](TOOL1.md), each chunk compares the group table. The load changed that table itself, and then found a file system.

**Fix.** A table that equals the bytes of the input is no conflict.

**Cost.** None.

**Test.** `test_load_accepts_the_file_system_in_its_own_input`.
