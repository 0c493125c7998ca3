# DX3: reads with many items made a primary grow by 5 MiB per open request

**Found by** an independent model-run test of storage and memory bounds.

**How it showed.** An idle primary had grown by about 900 MiB.

**Cause.** A reused `Request` kept the capacity of its vectors, which neither the pool nor the admission counted.

**Fix.** The pool counts every buffer, and a request that starts to wait releases unused capacity. The growth is now 14 MiB.

**Cost.** A request with more than about 200 items allocates its vectors each time.

**Test.** `RequestTableTest.RetainedRequestKeepsNoCapacityOfAnEarlierOne`.
