# HOST14: 512 slow requests blocked the exporter

**Found by** an independent model-run test of the fixes for local users, root's commands and the proxy.

**How it showed.** `/ready` gave no answer in 25 s.

**Cause.** Each connection has a thread, and a timeout only per read.

**Fix.** Once half of the threads are in use, each new connection ends the input of the oldest.

**Cost.** None.

**Test.** `test_slow_requests_do_not_block_the_exporter`.
