# PX3: a full proxy closed the streams of running clients, and kept those of paused ones

**Found by** an independent model-run test of the proxy and the transport.

**How it showed.** While 120 paused clients had reads of 30 MiB in flight, a running client's stream was closed up to 237 times per read.

**Cause.** At the limit, the relay closed the stream that was receiving bytes. A paused client's stream has used its window and receives none.

**Fix.** The relay orders its congested streams by their last progress, and closes the oldest until it is within the limit.

**Cost.** One list operation per frame of a congested stream. Not measured by itself.

**Test.** `FullRelayClosesTheStreamThatHasStalledLongest`.
