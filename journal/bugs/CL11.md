# CL11: the child of a fork could not resolve host names

Found by an independent model-run test of the client libraries and commands. One thread connected while another forked.
The child's `connect` timed out on a healthy cluster, typically within 10 program starts.

## Cause

The resolver threads called `getaddrinfo` outside every mutex that the fork handler takes, so the child could inherit
glibc's resolver lock in the locked state. The exit of such a thread takes the same lock.

## Fix

The fork handler admits no new lookup and waits for the running ones. Each lookup has a thread of its own, which is
joined before the lookup counts as finished.

## Cost

While a name server is silent, `fork` can take as long as one lookup: 10 s for each server with glibc's defaults. The
clients keep running meanwhile, and `posix_spawn` and `vfork` do not wait. Each lookup starts one more thread.

## Test

`tests/integration/test_fork_during_lookup.py`.
