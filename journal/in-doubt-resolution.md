# In-doubt resolution

## Problem

A client coordinates its own commits and keeps no log. When it dies between the votes and the decision,
its locks stay, and on a hot bitmap thousands of requests queue behind them. Sinfonia leaves that to a
management node that probes for old minitransactions, which makes the stall a timeout long.

## Options

| Option | Stall of a waiter | Verdict |
|---|---|---|
| A periodic sweep only | The sweep's age limit, 100 ms or more here | Kept as the last resort |
| The manager resolves | One more hop, and no resolution while it is down | Not built |
| Participants resolve, triggered by the closed socket or by a waiter | A few round trips | Chosen |

The second trigger matters as much as the first: a paused or cut-off client closes no socket.
`dead-coordinators.md` has the measurements.

## What early resolution made necessary

Resolving after one or two round trips means resolving beside live coordinators all the time.

- **Starvation of wide attempts.** Sending 200 prepares takes longer than two round trips, so the first
  participant's poll would find the last prepare missing and force an abort, on every retry. A prepare now
  carries how long its siblings may take to arrive, doubled on each attempt. Only a younger waiter honours
  it; an older one may be in a deadlock.
- **Forced aborts without a disk write.** They live in the connection that the token names, and the
  sequence number of the next prepare on it drops them.
- **Expired clients without a list.** Tombstones would grow with every client process. A node keeps one
  number instead, the highest token of a dropped outcome, and logs each client's first token. That yields
  "unknown" only for a client that really was gone for the expiry time.
- **Garbage collection while a node is down.** One watermark per peer or per client stalls behind a single
  unresolvable vote, and every later outcome piles up. Both watermarks therefore list their exceptions.

- **A sweep that adapts.** With a fixed 100 ms, an overloaded cluster (50 nodes, 1,000 clients, median
  latency 139 ms) logged 32,171 resolutions for about 40,000 distributed commits, each at eight or more
  messages. The sweep now also waits for 16 recent decision times.

## Failure entries without epoch checks

The rule is that a receiver applies missing failure entries before the message. Stamping each message
with an epoch would need a buffer and a request at the receiver. The sender knows what it has sent on each
connection, so it sends the entries first and TCP does the rest. Entries also name the new primary's
address, which removed a second directory protocol.
