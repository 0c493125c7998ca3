// Timing of the manager. No value affects safety unless disks are reverted.
#pragma once

#include "env/scheduler.h"
#include "protocol/witness_link.h"

namespace minitx {

struct ManagerOptions {
  // A new leader waits this long for every replica before it elects the primary of a node without a
  // majority of voters, so that running replicas can expose an old disk.
  Duration adoption_timeout = 2s;
  // After this part of that wait, a majority of voters of every node suffices. It exceeds the
  // longest pause between two connection attempts of a replica.
  Duration min_adoption_time = 350ms;
  // An election that has produced no primary in contact with a majority is repeated after this.
  Duration election_timeout = 500ms;
  // Once a majority is fenced, an election waits this long for the other connected replicas.
  Duration election_grace_period = 20ms;
  // Limits the wait for all replicas' answers to a Poll.
  Duration poll_timeout = 300ms;
  // A restart from disks waits for the clients, whose proofs may expose old disks. Once the leader
  // has its first replica, it waits until no client has resubscribed for client_reconnect_timeout.
  // A poll that lacks replies ends client_reply_timeout after the last proof. Each of the two waits
  // lasts at most max_client_wait.
  Duration client_reconnect_timeout = 400ms;
  Duration client_reply_timeout = 500ms;
  Duration max_client_wait = 5s;
  // The poll also waits this long and client_reconnect_timeout after the node's last replica has
  // registered. A client notices a dead connection, or completes an attempt, within this time. With
  // more than kMaxWitnessGroupCount hosts, the poll waits for as many attempts as a client needs.
  Duration witness_attempt_timeout = kMaxWitnessAttemptTime;
  // A restarted node waits for absent servers that may know that its disks are old. After this
  // time, which covers a restart of that server, its status asks for an operator.
  Duration absent_peer_timeout = 2s;
  // The persisted LSNs that the replicas report are stored together after this delay.
  Duration persisted_lsn_store_interval = 500ms;
  // A replica that has sent nothing for this long is disconnected.
  Duration replica_timeout = 5s;
  // A stop or a replacement waits this long for a replica that disconnected without stopping. A
  // running process replaces its connections when a route through the proxies appears.
  Duration reconnect_timeout = 750ms;
  // The preferred replica becomes the primary again after it has followed for this long, while the
  // managers could lose another member.
  Duration failback_delay = 5s;
  // A stopping leader polls the replicas at this interval until no node needs it, for at most
  // stop_timeout after the last progress of a catch-up. The first interval lets replicas report a
  // signal that was sent with its own.
  Duration stop_poll_interval = 100ms;
  Duration stop_timeout = 10s;
  // Managers without etcd exchange heartbeats at this interval. One that has run for peer_timeout
  // without a heartbeat of the leader takes part in an election.
  Duration heartbeat_interval = 20ms;
  Duration peer_timeout = 80ms;
  // A majority that includes a restarted manager waits this long for the absent managers.
  Duration settle_time = 2s;
  // On etcd, the leader writes to the store at this interval, and a standby
  // takes over after it has seen no write for leader_timeout.
  Duration leader_renewal_interval = 250ms;
  Duration leader_timeout = 1500ms;
  // On etcd, a standby may take over from an isolated leader once that has led this long.
  Duration min_leadership_duration = 10s;
};

}  // namespace minitx
