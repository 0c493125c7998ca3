# FX18: the change time decreased by seconds with one clock

**Found by** an independent model-run test of the file-system library.

**How it showed.** A `set_attributes` of the modification time was delayed for 3 s, and committed after another client's write. The change time dropped by 3 s.

**Cause.** The update cleared `write_time`, which bounds the change time, without a compare.

**Fix.** It compares `write_time`, and raises the change time to at least that value.

**Cost.** Setting the modification time takes a second exchange if the inode is not cached, or was written since.

**Test.** `ClockOffsetTest.ADelayedChangeOfTheModificationTimeDoesNotLowerTheChangeTime`.
