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

One part stays open. A polled client still resolves names on threads, and reads `cluster.toml` on one while no server
answers ([APP5](APP5.md)). An NSS module has only a blocking function, so a lookup occupies the polling thread, another
thread or another process. The three results below with a measurement come from a small C prototype on glibc 2.36.

| Where the lookup runs | Result |
|---|---|
| On the polling thread | A silent name server breaks the timeouts of all calls. A lookup only in `connect` breaks its timeout, and misses moved and added hosts. |
| In `getaddrinfo_a` | The process had two threads. |
| In an asynchronous DNS library | It does not load NSS modules, so names from LDAP or mDNS would stop resolving. |
| In a child that executes `getent` | Although it was cloned without an exit signal, the application got `SIGCHLD`, and its `wait` returned that child. |
| In such a child without `exec` | While another thread of the application resolved names, 54 of 100 children hung until their limit of 2 s. |

Each breaks more than the thread does.

## Cost

None.

## Test

`tests/integration/test_invalid_arguments.py`. Python can no longer read the data map, so that case of
`tests/promises/test_stopped_clocks.py` moved to `DataMapTest`. The open part has an expected failure in
`tests/integration/test_open_client_bugs.py`.
