# Metrics: one exporter, not a server in each replica

An HTTP server in each of 600 replicas would add threads, a port and an unauthenticated surface to
every process, and could not report a replica that is down. It was not built. The manager already
polls every replica for `status`, so one exporter turns that answer into metrics: prometheus-cpp
writes the format and cpp-httplib serves it. The price is that the exporter needs the cluster
credential, and that one scrape is large.

| 200 nodes of 3 replicas, busy 32-core VM | Time | Size |
|---|---|---|
| Scrape, 40,666 series | 0.11, 0.16, 0.16 s | 3.6 MB |
| With gzip | 0.12 s | 191 kB |
| With Brotli, which a browser asks for | 9.2 s | 80 kB |

cpp-httplib prefers Brotli and has no option to choose, so the exporter sends metrics uncompressed.

## Cost on the commit path

Each reply adds one sample to a power-of-two histogram, using the event loop's cached time. Conflicts
are counted only when they happen, in 64 slots with a majority vote per slot. Lock holders and awaited
nodes are computed when asked for.

Callgrind counted the instructions inside `Participant::handle_message` for 10,000 one-node commits of
2 compares and 2 writes of 128 bytes, on the unit tests' scripted log and network: 6,006 per commit
before and 6,064 after, or 1.0% more.

The latency is the primary's view. A client's view would include the network and retries, but 4,000
clients would each have to export it; `minitx bench` reports that one.
