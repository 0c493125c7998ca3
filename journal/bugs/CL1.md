# CL1: a call during process exit committed bytes that the application never wrote

Found by an independent model-run test of the client libraries and commands. A program wrote a record in `main` and
another in a static destructor. Of 64 pairs of lengths, 47 crashed and 3 durably committed a corrupt record.

## Cause

`Channel::send` encoded each prepare of 128 bytes to 16 KiB in two `thread_local` strings. `exit` destroys those before
static objects, and a thread's exit destroys them before the application's older thread-local objects. The next call
wrote to freed memory, which the allocator had meanwhile given to the application's record.

## Fix

The buffers are local variables. The library's other static and thread-local objects were checked too. Two more could be
used after their destruction: the idle connection handler, which is now never destroyed, and spdlog's default logger.
The client now reports an ignored call on the standard error; spdlog had used the standard output.

The coroutine frame pool, the fork registry, the BIO method and the table of block subtrees have no destructor that a
later call depends on. OpenSSL's own cleanup is CL8.

## Cost

One allocation for each prepare of 128 bytes to 16 KiB. Not measured.

## Test

`test_calls_during_exit` in `tests/integration/test_client_scenarios.py`, which also runs under both sanitizers.
