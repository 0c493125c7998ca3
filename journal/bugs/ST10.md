# ST10: replicas crashed under the documented `ulimit -v`

**Found by** an independent model-run test of the storage engine.

**How it showed.** A follower of a 16 MiB node aborted, or exited with code 2 at its next catch-up, under a limit of 1,040 MiB. It had 31 MiB resident.

**Cause.** Each of up to 64 disk threads got a malloc arena, which reserves 64 MiB.

**Fix.** A server has two arenas.

**Cost.** The disk threads share an arena; they rarely allocate. Not measured.

**Test.** `test_disk_threads_stay_within_the_documented_address_space`.
