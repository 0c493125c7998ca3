# CL17: a client kept 32 MiB after a large failed compare

Found by an independent model-run test of the client libraries and commands. The memory was still resident after 6 s,
although the manual says 2 s.

## Cause

All replies are decoded into one object, which kept its capacity. A read hands that buffer to its result, but a failed
compare copies from it.

## Fix

A buffer of more than 64 KiB is released after its reply has been handled.

## Cost

Each large failed compare allocates its buffer again. Not measured.

## Test

`tests/integration/test_client_memory.py`.
