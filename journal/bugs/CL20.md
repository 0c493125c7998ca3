# CL20: three invalid arguments got other errors, and a polled client started threads

Found by an independent model-run test of the client libraries and commands. `read` at the offset of the internal data
map succeeded, `exec --file` of a missing file exited with 1, and Python's `execute_with_retry` raised `TypeError` for a
builder that is not callable. With host names, a client without a background thread started resolver threads.

## Cause

The commands left the offset to the library, which reserves that one for the data map, and passed on the file's error
code. The builder was not checked.

## Fix

The commands refuse an offset above 1 TiB, and exit with 2 for any input file that they cannot open. Python checks the
builder.

A read of the data map now also needs an operand that no public method sets, so the library refuses that offset too.

One part stays open. A polled client still resolves names on threads:
`getaddrinfo` blocks, so on the polling thread it would break the timeout of `connect` and make a failover wait for the
name server. That needs an asynchronous resolver library. For the same reason it reads `cluster.toml` on a thread while
no server answers ([APP5](APP5.md)).

## Cost

None.

## Test

`tests/integration/test_invalid_arguments.py`. Python can no longer read the data map, so that case of
`tests/promises/test_stopped_clocks.py` moved to `DataMapTest`. The open part has an expected failure in
`tests/integration/test_open_client_bugs.py`.
