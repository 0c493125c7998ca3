# Clients testify before a restart

**Problem.** If only a running client had seen an update that reverted disks lacked, the node served old bytes until that client had learned of the restart and reached a
manager. A client without a link to the managers never stopped it (`ClientWithoutAManagerLinkStopsAnOldDisk`). The node then needed a salvage, although its current disks might still exist.

**Choice.** The leader [polls the clients](../docs/recovery.md#the-poll-of-the-clients) as the last step of every election that needs witnesses, and of a first start. A valid proof
counts like a server's persisted LSN and is stored at once, so the node waits and has lost nothing.

The options were compared by argument, not by measurement.

| Question | Option | Result |
|---|---|---|
| When | Clients push their proofs periodically. | Rejected. The managers already know all but the last second, and a reverted manager forgets what was pushed. |
| | Poll the present subscribers at once. | Rejected. A client is usually the only witness because the managers have restarted too, and it is then still reconnecting. |
| | Wait for reconnections only if the stored state says that clients existed. | Rejected. That state is reverted too. |
| | Always wait once after the leader gets its first replica. | Chosen. It adds 400 ms to the start of a cluster, and to each restart in a cluster of one replica. |
| Timeouts | Fixed | Rejected. Thousands of handshakes or replies take one manager longer than a timeout that suits one paused client. |
| | Extended by progress, up to 5 s | Chosen. Only clients that have used the cluster extend them, so a stream of new commands does not. |
| Without a manager | A replica relays the whole subscription. | Rejected. After each change of the leader, every client would subscribe twice. |
| | The periodic inquiry carries the proofs. | Rejected. It is up to 4 s late, and has no connection in between. |
| | A connection of its own to one replica, opened 250 ms after the subscription fails | Chosen. The replica needs no timeout and verifies nothing. |
| The client's error while the node waits | Data loss | Rejected. Nothing is lost if the disks return, so it gets the same abort as with any other witness. |

**A proof of the record that starts a ballot.** A client that has only read after a failover holds nothing else, and that proof covers all earlier data. Stopping the node for an unknown ballot
would be wrong: servers may forget the failure entry of a ballot without a data record. The manager therefore stores the LSN, and compares it with the last record of the best log.

**Idle clients.** A client of a sole manager noticed its silent loss only through the TCP keepalive, after 30 s or more. It now sends a heartbeat every 4 s, which costs the leader
1,000 messages per second at 4,000 clients.

**Scale.** One request per client covers all waiting nodes. The manager verifies only proofs above the LSN that it knows. In simulation, with 200 µs per message in the manager, one poll
finds the last of 4,001 clients (`OnePollFindsTheWitnessAmongThousandsOfClients`).

**A test that depended on its seed.** `MissedHistoryTest` killed the only replica that kept its disk before that replica had written the last update. It now waits for that sync.

**On real processes**, once, on a busy 32-core machine: 4,000 idle clients in 8 processes, one witness, and a reverted node and manager. The node waited for its current disks, and the other node
served after 1.0 s. With those disks back and 500 clients paused, it served after 0.7 s.
