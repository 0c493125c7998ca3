# LIB4: the task queue example hung on memory that had been used

**Found by** an independent model-run test of the fixes of the clients and of restores.

**How it showed.** After `minitx write 0 0 hello`, its consumers polled without end.

**Cause.** Since the fix of [CL9](CL9.md), `clear` only popped, so a head above the tail stayed there.

**Fix.** `clear` sets both positions to the higher one, under a compare.

**Cost.** None.

**Test.** `test_task_queue_example_starts_on_used_memory`.
