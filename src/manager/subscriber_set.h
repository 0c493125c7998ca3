// The clients that get failure entries and membership changes from the leading manager.
#pragma once

#include <list>

#include "control/message_channel.h"
#include "env/scheduler.h"
#include "manager/cluster_state.h"
#include "manager/old_disk_detector.h"

namespace minitx {

class SubscriberSet {
 public:
  // The references must outlive the set.
  SubscriberSet(Scheduler& scheduler, OldDiskDetector& detector)
      : detector_(detector), pause_timer_(scheduler) {}

  // Sends the part of `state` that the subscriber lacks. `membership_digest` is that of `state`.
  void accept_connection(std::unique_ptr<Connection> connection, const Hello& hello,
                         const ClusterState& state, uint64_t membership_digest);
  // A broadcast to thousands of subscribers delays the messages of the running elections. So each
  // is followed by a pause in proportion to their number, whose failure entries share the next one.
  void handle_stored_change(const StateChange& change);

 private:
  void broadcast_entries();
  void broadcast_message(ByteView message);

  OldDiskDetector& detector_;
  std::list<std::optional<MessageChannel>> channels_;
  FailureEntries pending_entries_;
  Timer pause_timer_;
};

}  // namespace minitx
