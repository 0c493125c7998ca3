// A client's connection to the manager, which pushes failure entries and membership changes.
#pragma once

#include <functional>
#include <set>
#include <vector>

#include "coordinator/replica_inquiry.h"
#include "protocol/data_loss.h"
#include "protocol/leader_watcher.h"
#include "protocol/transaction_messages.h"
#include "protocol/witness_link_set.h"

namespace minitx {

// Returns the current contents of the client's cluster file.
using ClusterFileLoader = std::function<StatusOr<ClusterConfig>()>;

// Tries the managers in turn, with backoff, until one answers. Commits never wait for it.
// Meanwhile it asks the replicas for the membership, and for the addresses of moved managers, and
// keeps a WitnessLinkSet.
class ManagerSubscription final : private ReconnectingChannel::Owner,
                                  private ReplicaInquiry::Observer {
 public:
  class Observer : public WitnessLink::Observer {
   public:
    // The merged membership is at least as new as a manager's was after the call of
    // refresh_membership that returned `confirmed_refresh_id`, which may be 0.
    virtual void handle_server_answer(uint64_t confirmed_refresh_id) = 0;
    virtual void handle_subscription_failure(const Status& reason) = 0;
  };

  // `membership` and `failure_log` are the client's current ones.
  ManagerSubscription(const ClusterConfig& config, const Membership& membership,
                      const FailureLog& failure_log, Scheduler& scheduler, Network& network,
                      Observer& observer);

  // While no replica answers either, takes the managers' addresses from `loader`.
  void set_cluster_file_loader(ClusterFileLoader loader) { load_cluster_file_ = std::move(loader); }
  // Subscribes anew unless the manager answers. A manager that is paused or has lost power does
  // not close the connection. Without a manager, it acts as announce_wait.
  void probe_manager();
  // Observer::handle_server_answer follows once any server answers. Returns a growing id.
  uint64_t refresh_membership();
  // Asks to get the next failure entry before the subscribers that start to wait later. Without a
  // manager, asks a replica for it.
  void announce_wait();
  // Tells the manager that no restart must wait for this client to reconnect.
  void announce_disconnect() {
    channel_.get_channel().send(Disconnect{});
    witness_link_.stop();
  }
  // Does nothing between two connections, so repeat it after Observer::handle_server_answer.
  void send_claim(const DataLossClaim& claim) {
    channel_.get_channel().send(claim);
    witness_link_.send_claim(claim);
  }

 private:
  // Returns false from a failure until a manager answers.
  bool is_subscription_intact() const {
    return channel_.is_open() && channel_.get_failure_count() == 0;
  }
  void open_connection() override;
  void follow_leader(size_t index);
  void send_refresh_probe();
  void handle_manager_answer();
  void schedule_heartbeat();
  Status handle_message(ByteView message) override;
  void handle_failure(const Status& reason, ChannelState last_state) override;
  Status merge_failure_entries(const FailureEntries& message) override {
    return observer_.merge_failure_entries(message);
  }
  Status merge_membership(Membership&& membership) override {
    return observer_.merge_membership(std::move(membership));
  }
  void handle_manager_addresses(std::vector<std::string> addresses) override;
  void handle_inquiry_failure(const std::string& address, const Status& reason) override;
  void report_failure(const Status& reason);
  // Sets addresses_, and returns whether they have changed.
  bool set_addresses(std::vector<std::string> preferred_addresses);
  // Also connects to the first address if they have changed.
  void update_addresses(std::vector<std::string> preferred_addresses);
  void reload_cluster_file();

  const ClusterId cluster_id_;
  std::vector<ManagerConfig> configured_managers_;
  // The addresses that a replica named last, which can be outdated, and then the configured ones.
  std::vector<std::string> addresses_;
  const Membership& membership_;
  const FailureLog& failure_log_;
  Scheduler& scheduler_;
  Observer& observer_;
  ReconnectingChannel channel_;
  size_t manager_index_ = 0;
  TimePoint min_announcement_time_ = TimePoint::min();
  uint64_t refresh_id_ = 0;
  uint64_t sent_refresh_id_ = 0;  // On this connection.
  uint64_t confirmed_refresh_id_ = 0;
  Status last_refusal_;
  std::set<std::string> refusing_hosts_;
  LeaderWatcher watcher_;
  ReplicaInquiry inquiry_;
  WitnessLinkSet witness_link_;
  // Sends the next WitnessHeartbeat, or awaits its answer.
  Timer heartbeat_timer_{scheduler_};
  // Until this time, a failure of the subscription starts no inquiry.
  TimePoint min_inquiry_time_ = TimePoint::min();
  ClusterFileLoader load_cluster_file_;
  // Pending from the failure of an inquiry until a server answers.
  Timer reload_timer_{scheduler_};
};

}  // namespace minitx
