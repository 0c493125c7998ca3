// A client's connection to the manager, which pushes failure entries and membership changes.
#pragma once

#include <memory>
#include <vector>

#include "env/scheduler.h"
#include "protocol/handshake.h"

namespace minitx {

// Tries the managers in turn, with backoff, until one answers. Commits never wait for it.
class ManagerSubscription final : private ConnectionHandler {
 public:
  class Observer {
   public:
    virtual ~Observer() = default;
    virtual Status merge_failure_entries(const FailureEntries& message) = 0;
    virtual void handle_membership(Membership membership) = 0;
    virtual void handle_subscription_failure(const Status& reason) = 0;
  };

  ManagerSubscription(const ClusterConfig& config, const FailureLog& failure_log,
                      Scheduler& scheduler, Network& network, Observer& observer);

  // Subscribes anew unless the manager answers. A manager that is paused or has lost power does
  // not close the connection.
  void probe_manager();
  // Asks to get the next failure entry before the subscribers that start to wait later.
  void announce_wait();

 private:
  void open_connection();
  void start_answer_timer();
  void handle_message(ByteView message) override;
  void handle_close(const Status& reason) override;

  const ClusterId cluster_id_;
  const std::vector<ManagerConfig> managers_;
  const FailureLog& failure_log_;
  Scheduler& scheduler_;
  Network& network_;
  Observer& observer_;
  std::unique_ptr<Connection> connection_;
  size_t manager_index_ = 0;
  uint32_t failure_count_ = 0;
  // Only the failures by timeout lengthen the next timeout; refusals are prompt answers.
  uint32_t timeout_count_ = 0;
  TimePoint min_announcement_time_ = TimePoint::min();
  // The backoff, or the timeout of an answer.
  Timer timer_;
};

}  // namespace minitx
