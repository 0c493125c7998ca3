# HOST15: a long `Range` header crashed the exporter

**Found by** an independent model-run test of the fixes for local users, root's commands and the proxy.

**How it showed.** With thread stacks of 2 MiB, a header of 8 KB caused SIGSEGV.

**Cause.** Most likely the recursive regular expression with which cpp-httplib parses it; no backtrace was taken.

**Fix.** A connection ends at a `Range` header above 256 bytes.

**Cost.** None.

**Test.** `test_request_does_not_grow_the_exporter`.
