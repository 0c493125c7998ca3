// A replica's connection to the leading manager, which it finds by trying the managers in turn, or
// from a new leader's notice. A manager that does not answer is also tried through another one.
// Until it is registered, the replica testifies through another replica.
#pragma once

#include <set>

#include "control/control_messages.h"
#include "control/server_witness.h"
#include "protocol/leader_watcher.h"
#include "replica/replica_options.h"

namespace minitx {

class ManagerLink final : private ReconnectingChannel::Owner {
 public:
  class Observer {
   public:
    virtual ~Observer() = default;
    // Sends Hello and Registration on a new connection. With `target_index`, the receiver is to
    // relay the connection to the manager at that index.
    virtual void send_registration(MessageChannel& channel, std::optional<size_t> target_index) = 0;
    virtual void send_report(MessageChannel& channel) = 0;
    virtual bool is_manager_list_outdated(const std::vector<std::string>& addresses) const = 0;
    // As MessageChannel::MessageCallback.
    virtual bool handle_manager_message(ByteView message) = 0;
  };

  // The references must outlive the link.
  ManagerLink(const ClusterConfig& config, std::string address, const Membership& membership,
              const FailureLog& failure_log, const ReplicaOptions& options, Scheduler& scheduler,
              Network& network, Observer& observer);

  // Does nothing if the link has been started.
  void start();
  // Returns false, and changes nothing, if `addresses` is empty or too long.
  bool set_addresses(const std::vector<std::string>& addresses);
  const std::vector<std::string>& get_addresses() const { return addresses_; }
  // Replaces the connection, if the link has been started, so that the leader gets a new
  // Registration.
  void renew_registration();
  // Sends a report at the end of this pass.
  void schedule_report();
  MessageChannel& get_channel() { return channel_.get_channel(); }

  // Returns whether the leading manager has admitted the replica on the current connection.
  bool is_registered() const { return is_registered_; }
  // Returns whether a registered connection has closed, and since then neither another attempt to
  // that manager has failed, nor any attempt has timed out.
  bool is_reconnecting() const { return reconnect_index_.has_value(); }
  // Returns whether every manager has been tried without a registration.
  bool has_tried_all_managers() const { return channel_.get_failure_count() >= addresses_.size(); }
  // Leaves out the managers whose last connection ended unanswered. A standby's refusal is an
  // answer.
  size_t get_reachable_count() const { return addresses_.size() - silent_indexes_.size(); }
  size_t count_answering_managers() const { return watcher_.count_answering_managers(); }
  bool is_manager_answering(const std::string& address) const {
    return watcher_.is_manager_answering(address);
  }
  // Ends the backoff, and makes every manager count as reachable until it has been tried again.
  void retry_managers();

 private:
  bool is_started() const { return channel_.get_state() != ChannelState::kStopped; }
  void open_connection() override { connect(); }
  Status handle_message(ByteView message) override;
  void handle_failure(const Status& reason, ChannelState last_state) override;
  void send_probe() override { observer_.send_report(get_channel()); }
  bool accept_message(ByteView message);
  void follow_leader(size_t index);
  void connect(bool is_relayed = false);
  // Moves relay_index_ to the next manager that has answered. Returns false if there is none.
  bool choose_relay();

  std::vector<std::string> addresses_;
  Observer& observer_;
  ReconnectingChannel channel_;
  LeaderWatcher watcher_;
  ServerWitness witness_;
  size_t manager_index_ = 0;
  // The connection to manager_index_ goes through the manager at relay_index_.
  bool is_relayed_ = false;
  size_t relay_index_ = 0;
  bool is_registered_ = false;
  std::optional<size_t> reconnect_index_;
  std::set<size_t> silent_indexes_;
  std::string last_refusal_;
  Timer report_timer_;
};

}  // namespace minitx
