# Cut links, slow hosts and lagging followers

## A cut link

**Problem.** With one link between two hosts cut, each primary kept a majority, so nothing failed over. A dead client's locks stayed, updates across both nodes aborted, and `status`
said that all was available.

| Option | Assessment; only the last was built |
|---|---|
| Move a primary | No placement helps a client that needs nodes on both sides, or a follower. It also lets one client host move primaries for all. |
| Tunnel the link, and retransmit what was in transit | Invisible to the processes, but each link would need sequence numbers and a copy of its unacknowledged bytes. |
| **Close the link, and open new streams through a third host** | A closed stream is a fault that the protocol already handles, so no safety argument changes. |

The detour must not react to a dead or stalled host. It therefore needs the third host's answer, and then two more checks at which the direct link is still silent. In simulated time, stalls of 50 to
1,190 ms cause none. It has its own connection to the third host, so that closing one connection moves every stream back.

What failed first: a cut in one direction took 1.8 s in simulated time instead of less than 0.6 s. The peer heard nothing, kept pinging, and each ping counted as an answer. Pings no longer count.

## A slow host

The evidence is the time that followers take to answer their primaries, compared between pairs of hosts, because an absolute limit would move every primary under overload.

| Attempt | Result |
|---|---|
| The existing smoothed round trip | Rejected by reading: a follower echoes the latest message, so the samples after a stop are short. |
| One exchange at a time, weighted by its length | Missed a primary that ran a tenth of the time: its exchanges all fit between two stops. The lateness of its heartbeat timer is now a sample too. |
| A host is slow if all its pairs are | Also marked the followers whose only peer was the slow host, so that no successor was left. A host with one peer now needs that peer to be fast. |
| Compare a host with its own past, to tolerate distant hosts | Rejected: the slow host may run the leading manager, and its successor has no past. The floor is a setting instead. |

On real processes at a load average of 80 on 32 cores, an idle host that stopped for 30 to 45 ms at a time, with 4 ms in between, was not marked within a minute, probably because the other hosts were not eight times faster. With stops of 300 ms under light load, the whole test takes 5 s.

## A lagging follower

Bytes behind say nothing without a rate, so the primary reports the age of the oldest record that a follower has not synced. Right after a burst that age is still small, so `status --check` polls until the
records of its first poll are synced, or are 1 s old.

## A successor with the image in memory

A follower on disk won whenever its log was one batch longer. Copying the tail between followers inside the election would be a new protocol step. Instead the winner transfers its log as any new
primary does, and hands over before it serves. That is two ordinary elections with one failure entry. Below 4 MiB on disk the load is assumed to be as fast as the second election; that threshold was not measured.
