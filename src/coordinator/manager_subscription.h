// A client's connection to the manager, which pushes failure entries and membership changes.
#pragma once

#include <memory>
#include <vector>

#include "coordinator/replica_inquiry.h"
#include "env/scheduler.h"
#include "protocol/data_loss.h"
#include "protocol/handshake.h"

namespace minitx {

// Tries the managers in turn, with backoff, until one answers. Commits never wait for it.
// Meanwhile it asks the replicas for the membership, and for the addresses of moved managers.
class ManagerSubscription final : private ConnectionHandler, private ReplicaInquiry::Observer {
 public:
  class Observer {
   public:
    virtual ~Observer() = default;
    virtual Status merge_failure_entries(const FailureEntries& message) = 0;
    // Fails if `membership` is malformed.
    virtual Status merge_membership(Membership&& membership) = 0;
    // A manager or a replica has answered, and has no newer membership than the merged one.
    virtual void handle_current_membership() = 0;
    virtual void handle_subscription_failure(const Status& reason) = 0;
  };

  // `membership` and `failure_log` are the client's current ones.
  ManagerSubscription(const ClusterConfig& config, const Membership& membership,
                      const FailureLog& failure_log, Scheduler& scheduler, Network& network,
                      Observer& observer);

  // Subscribes anew unless the manager answers. A manager that is paused or has lost power does
  // not close the connection.
  void probe_manager();
  // Observer::handle_current_membership follows once any server answers.
  void refresh_membership();
  // Asks to get the next failure entry before the subscribers that start to wait later. Without a
  // manager, asks a replica for it.
  void announce_wait();
  // Does nothing between two connections, so repeat it after Observer::handle_current_membership.
  void send_claim(const DataLossClaim& claim) {
    if (connection_) send_message(*connection_, claim);
  }

 private:
  // Returns false from a failure until a manager answers.
  bool is_subscription_intact() const { return connection_ && failure_count_ == 0; }
  void open_connection();
  void start_answer_timer();
  void handle_message(ByteView message) override;
  void handle_close(const Status& reason) override;
  Status merge_failure_entries(const FailureEntries& message) override {
    return observer_.merge_failure_entries(message);
  }
  Status merge_membership(Membership&& membership) override {
    return observer_.merge_membership(std::move(membership));
  }
  void handle_manager_addresses(std::vector<std::string> addresses) override;
  void handle_inquiry_failure(const Status& reason) override;

  const ClusterId cluster_id_;
  const std::vector<ManagerConfig> configured_managers_;
  // Those that a replica named last, and then the configured ones, since a replica can be outdated.
  std::vector<std::string> addresses_;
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
  ReplicaInquiry inquiry_;
  // Until this time, a failure of the subscription starts no inquiry.
  TimePoint min_inquiry_time_ = TimePoint::min();
};

}  // namespace minitx
