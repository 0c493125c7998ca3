# USER5: a core file in a mount got the buffer of an unrelated `write`

**Found by** an independent model-run test of the clients.

**How it showed.** A process that was writing to a pipe dumped core, and the file lacked its other memory.

**Cause.** A regression of [MNT5](MNT5.md). During the dump, `/proc` still shows the interrupted call, whose first page matched the request.

**Fix.** The mount uses a call only if its descriptor is of the written file. It also ignores the call of a thread without a stack pointer, as an io_uring worker is; no test covers that.

**Cost.** One `statx` per joined write.

**Test.** `test_a_core_file_gets_no_bytes_of_the_interrupted_write`.
