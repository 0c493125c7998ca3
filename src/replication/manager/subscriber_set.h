// The clients that get failure entries and membership changes from the leading manager.
#pragma once

#include <list>
#include <memory>

#include "env/scheduler.h"
#include "manager/cluster_state.h"
#include "manager/replica_directory.h"
#include "protocol/message_channel.h"

namespace minitx {

class SubscriberSet {
 public:
  // The references must outlive the set.
  SubscriberSet(Scheduler& scheduler, ReplicaDirectory& replicas)
      : scheduler_(scheduler),
        replicas_(replicas),
        detector_(replicas.get_old_disk_detector()),
        poller_(replicas.get_client_poller()) {}

  // Sends the part of `state` that the subscriber lacks.
  void accept_connection(std::unique_ptr<Connection> connection, const Hello& hello,
                         const ClusterState& state);
  // A broadcast to 4,000 subscribers takes over 100 ms, so it starts with those that have waited
  // longest for the current failover; see journal/peer-connections.md.
  void broadcast_message(ByteView message);

 private:
  struct Subscriber {
    std::optional<MessageChannel> channel;
    ClientPoller::PeerId poll_peer_id = 0;
    bool is_running_client = false;  // Until its Disconnect.
    TimePoint probe_time = TimePoint::min();
    uint64_t requested_refresh_id = 0;
    const std::shared_ptr<bool> lifetime = std::make_shared<bool>();
  };

  void answer_probe(Subscriber& subscriber, uint64_t refresh_id);

  Scheduler& scheduler_;
  ReplicaDirectory& replicas_;
  OldDiskDetector& detector_;
  ClientPoller& poller_;
  std::list<Subscriber> subscribers_;  // Sorted by probe_time.
};

}  // namespace minitx
