# PX6: one unauthenticated request made the exporter allocate 1 GiB

**Found by** an independent model-run test of the proxy and the transport.

**How it showed.** A chunked gzip body of 995 KiB raised the peak memory by 1 GiB. An endless request line, or a million headers, did the like.

**Cause.** The payload limit of cpp-httplib 0.11 checks only `Content-Length`.

**Fix.** A connection ends after 32 KiB of input, and any method but GET and HEAD is refused before its body is read.

**Cost.** None for a scrape.

**Test.** `test_request_does_not_grow_the_exporter`.
