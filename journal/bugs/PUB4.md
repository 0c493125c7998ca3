# PUB4: a foreign server at one stopped host's address made `connect` fail

**Found by** an independent model-run test of faults that users of other systems have reported.

**How it showed.** With another cluster on the ports of a stopped host, 17 to 20 of 20 new clients failed at once, although every node served.

**Cause.** `connect` ended at the first refusal from any address, and every client starts with the first manager.

**Fix.** A refusal by a server of another cluster, version or user is permanent only once replicas on a majority of the hosts, or on five, have given one. Until then the client goes on, and names the refusal if it times out. A node's link had the same mistake, and aborted requests during a failover. It now needs a refusal from every address of the node.

**Cost.** A client with wrong credentials needs a few more connections to find out.

**Test.** `ForeignServerTest`.
