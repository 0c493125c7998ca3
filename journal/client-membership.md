# How a client learns the membership

## Problem

A client learned the membership only from the managers in its cluster file. After `replace` had moved the only manager and `add-nodes` had run, a running mount answered `ESTALE` for
every directory on a new node, for good. The same client could not use enlarged nodes, or find a node whose replicas had all moved.

The simulator missed it because no manager ever moved, and no client used the bytes that an enlargement added.

## Options

| Option | Result |
|---|---|
| Store the managers' addresses in the versioned membership | Rejected. Each manager takes them from its own cluster file, so a leader with an outdated file would publish old addresses under a new version. It also changes stored state. |
| Primaries push each membership to all their clients | Rejected by calculation: 200 nodes and 4,000 clients make 800,000 connections, and the message has tens of kilobytes. |
| Clients poll a replica while no manager answers | Kept, but not sufficient. A paused manager leaves the subscription open, and a mount can read the address of a new node between two polls. |
| Each request carries the client's membership version, and a primary sends a newer membership before its reply | Kept. It costs 8 bytes per message, and one copy per connection that has an outdated request in flight. |
| An item outside the known nodes waits for the current membership | Kept. It serves idle clients, and costs a really invalid item one round trip, or 3 s if no manager answers. |
| The client reads its cluster file again while no server answers | Kept; see below. |

The addresses that a replica names are tried first, and those of the cluster file stay in the list, since the replica may be the outdated one.

## What went wrong on the way

- The first version asked a replica only for the membership, and at most every 4 s. A test of graceful stops then took 1.9 s instead of under 10 ms: its client had no subscription during the
  hand-over, and found the new primary only by its own backoff. A replica now also returns the failure log, and a client without a manager asks as soon as it suspects a primary.
- The new `membership` profile of the simulator failed 20 of its first 572 seeds. In the two that were traced, the manager and the only replica had both moved before the client heard of either move. No
  server can help such a client, but operators already copy the cluster file to every client host, so the client now reads it again.
- Three of the next 2,000 seeds failed, each for its own reason:
  - A replica that was itself without a manager "confirmed" an outdated membership. Now only a manager's answer makes an item invalid before the 3 s are over.
  - A node that had not learned of its own enlargement refused a valid range more than the seven times that the client allowed. The client now retries until its timeout.
  - The 4 s between inquiries ran on across a working subscription, so a client missed a failover for 4.2 s. A subscription now resets that interval, and a stalled minitransaction shortens it to 1 s.

The final version passed 4,000 seeds of that profile. With the inquiry and the primaries' copy of the membership removed, as in 0.2.1, 434 of 1,000 fail: 398 with `outdated_membership`, and 36 with `no_progress`.
