# PB4: the example for external pools overwrote other files

**Found by** an independent model-run test for the kinds of fault that similar systems have had.

**How it showed.** In a pool with blocks of 512 bytes, 8 to 11 of 16 files had wrong bytes.

**Cause.** The example pads each write to 4 KiB for direct I/O, and did not check the block size.

**Fix.** It refuses a pool with smaller blocks, before it creates anything. The manual states the rule for padded writes.

**Cost.** None.

**Test.** `test_the_example_refuses_blocks_that_are_smaller_than_its_writes`.
