#include "manager/manager.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <map>

#include "base/errors.h"
#include "base/safety_rules.h"
#include "control/former_addresses.h"
#include "control/hello_acceptor.h"
#include "control/manager_list.h"
#include "control/peer_relay.h"
#include "manager/graceful_stop.h"
#include "manager/leader.h"
#include "manager/leaderless_witness.h"
#include "manager/list_confirmation.h"
#include "manager/replacement_detector.h"
#include "manager/replicated_state_store.h"
#include "manager/state_adoption.h"
#include "manager/watcher_set.h"

namespace minitx {
namespace {

constexpr Duration kConfirmationInterval = 1s;

}  // namespace

class Manager::Implementation final : public StateKeeper::Observer,
                                      public ReplicatedStateStore::Observer {
 public:
  Implementation(ClusterConfig config, std::string address, uint32_t pid, Scheduler& scheduler,
                 Network& network, StateStore& store, const ManagerOptions& options)
      : config_(std::move(config)),
        address_(std::move(address)),
        pid_(pid),
        options_(options),
        scheduler_(scheduler),
        network_(network),
        replicated_store_(config_.etcd_endpoints.empty()
                              ? std::make_unique<ReplicatedStateStore>(
                                    config_, address_, options_, scheduler, network, store, *this)
                              : nullptr),
        keeper_(config_, options_, scheduler, replicated_store_ ? *replicated_store_ : store,
                *this),
        acceptor_(config_.cluster_id,
                  [this](std::unique_ptr<Connection> connection, const Hello& hello) {
                    accept_connection(std::move(connection), hello);
                  }),
        fatal_error_timer_(scheduler),
        stop_timer_(scheduler),
        stop_poll_timer_(scheduler) {}

  Status start(FatalErrorCallback on_fatal_error) {
    on_fatal_error_ = std::move(on_fatal_error);
    MINITX_RETURN_IF_ERROR(acceptor_.listen(network_, address_));
    if (replicated_store_) {
      replicated_store_->start();
      witness_.emplace(config_.cluster_id, address_, *replicated_store_, scheduler_, network_);
    }
    keeper_.start();
    apply_confirmation();
    return {};
  }

  void stop(Task on_stopped) {
    on_stopped_ = std::move(on_stopped);
    if (Consensus* consensus = get_consensus()) consensus->prepare_stop();
    if (leader_) leader_->get_replicas().prepare_stop();
    start_stop_timeout();
    schedule_stop_poll();
  }

  const Leader* get_leader() const { return leader_.get(); }
  const ClusterState& get_stored_state() const { return keeper_.get_stored_state(); }

 private:
  // Returns nullptr with etcd, and until the state is loaded.
  Consensus* get_consensus() {
    return replicated_store_ ? replicated_store_->get_consensus() : nullptr;
  }

  void start_stop_timeout() {
    if (on_stopped_) stop_timer_.start_after(options_.stop_timeout, [this] { finish_stop(); });
  }

  // Restarts the timeout if a catch-up has advanced. Returns whether no node needs a manager.
  bool check_stop_progress(const std::vector<NodeStatus>& nodes) {
    uint64_t position = 0;
    for (const NodeStatus& node : nodes) position += get_catch_up_position(node);
    if (std::exchange(catch_up_position_, position) != position) start_stop_timeout();
    return std::ranges::none_of(nodes, needs_manager);
  }

  void schedule_stop_poll() {
    stop_poll_timer_.start_after(options_.stop_poll_interval, [this] {
      if (!leader_) {
        const PeerStatus* leader = get_consensus() ? get_consensus()->find_leader() : nullptr;
        if (leader == nullptr) return finish_stop();
        // The leader may need this manager for its majority: until it exits if it stops too, and
        // otherwise until it has stored the persisted LSNs and no node needs it.
        if (!leader->is_stopping) {
          replicated_store_->get_evidence_reporter().send_final_report(
              [this](const ClusterStatus& status) {
                if (check_stop_progress(status.nodes)) finish_stop();
              });
        }
        return schedule_stop_poll();
      }
      leader_->get_replicas().poll_replicas([this] {
        if (!check_stop_progress(leader_->get_replicas().get_node_statuses())) {
          return schedule_stop_poll();
        }
        leader_->get_replicas().get_old_disk_detector().store_persisted_lsns();
        keeper_.run_when_stored([this] { finish_stop(); });
      });
    });
  }

  void finish_stop() {
    if (on_stopped_) stop_timer_.defer(std::exchange(on_stopped_, nullptr));
  }

  void accept_connection(std::unique_ptr<Connection> connection, const Hello& hello) {
    if (hello.purpose == ConnectionPurpose::kLeaderWatch) {
      return watchers_.accept_connection(std::move(connection), hello, leader_ != nullptr);
    }
    if (hello.purpose == ConnectionPurpose::kConsensus && replicated_store_) {
      return replicated_store_->accept_connection(std::move(connection), hello);
    }
    if (hello.purpose == ConnectionPurpose::kRelayedControl) {
      return relay_replica(std::move(connection), hello);
    }
    if (hello.purpose == ConnectionPurpose::kWitness) {
      return accept_witness(std::move(connection), hello);
    }
    if (const FailureEntry* entry = get_stored_state().failure_log.find_latest_entry(hello.node_id);
        hello.purpose == ConnectionPurpose::kPeer && leader_ && entry != nullptr) {
      return relay_.accept_connection(std::move(connection), hello, entry->primary_address);
    }
    if (hello.purpose != ConnectionPurpose::kAdministration) send_addresses(*connection);
    if (leader_) return leader_->accept_connection(std::move(connection), hello);
    if (hello.purpose == ConnectionPurpose::kControl &&
        (awaits_confirmation() || requests_takeover(hello))) {
      return accept_leaderless_replica(std::move(connection), hello);
    }
    if (const Status& error = keeper_.get_store_error();
        !error.ok() && hello.purpose == ConnectionPurpose::kAdministration) {
      return send_refusal(*connection,
                          {StatusCode::kUnavailable, kEtcdFailurePrefix + error.message()});
    }
    send_standby_refusal(*connection);
  }

  bool requests_takeover(const Hello& hello) const {
    return !replicated_store_ && hello.sender_id == kLeaderlessSenderId;
  }

  bool awaits_confirmation() const {
    return !confirmation_.get_initial_membership() &&
           (keeper_.awaits_initial_membership() ||
            (replicated_store_ && replicated_store_->awaits_list()));
  }

  void handle_missing_list() override {
    if (!replicated_store_ || !replicated_store_->awaits_list()) return;
    confirmation_.query_next_node();
    confirmation_timer_.start_after(kConfirmationInterval, [this] { handle_missing_list(); });
  }

  void apply_confirmation() {
    const std::optional<Membership>& membership = confirmation_.get_initial_membership();
    if (!membership) return;
    if (replicated_store_) replicated_store_->confirm_list(get_manager_list(*membership));
    keeper_.handle_initial_membership();
  }

  std::optional<Membership> get_initial_membership() const override {
    return confirmation_.get_initial_membership();
  }

  void send_standby_refusal(Connection& connection) {
    if (awaits_confirmation()) {
      return send_refusal(connection, {StatusCode::kUnavailable, kUnconfirmedManagerReason});
    }
    send_refusal(connection, make_error(StatusCode::kUnavailable,
                                        "the manager is not the leader: address={}", address_));
  }

  // Defers the refusal until the Registration, which has the replica's address, has arrived, and
  // while the list of managers is unconfirmed, until the ReplicaMembership.
  void accept_leaderless_replica(std::unique_ptr<Connection> connection, const Hello& hello) {
    const uint64_t id = next_channel_id_++;
    auto on_message = [this, id, hello, address = std::string()](ByteView message) mutable {
      MessageChannel& channel = leaderless_channels_.at(id);
      if (const auto registration = decode_message<Registration>(message)) {
        address = registration->address;
        if (requests_takeover(hello)) keeper_.request_takeover(address);
        if (awaits_confirmation()) {
          channel.send(GetReplicaMembership{});
          return true;
        }
      } else if (const auto answer = decode_message<ReplicaMembership>(message)) {
        if (awaits_confirmation()) confirmation_.record_answer(hello.node_id, address, *answer);
      } else if (!address.empty()) {
        return true;
      }
      send_standby_refusal(channel.get_connection());
      return false;
    };
    const auto on_close = [this, id] { leaderless_channels_.erase(uint64_t{id}); };
    leaderless_channels_.try_emplace(id, on_message, on_close)
        .first->second.adopt(std::move(connection));
  }

  void relay_replica(std::unique_ptr<Connection> connection, Hello hello) {
    const std::vector<std::string> addresses = get_consensus()
                                                   ? get_consensus()->get_peers().get_addresses()
                                                   : list_manager_addresses(config_.managers);
    if (leader_ || hello.sender_id >= addresses.size()) return;
    hello.purpose = ConnectionPurpose::kControl;
    relay_.accept_connection(std::move(connection), hello, addresses[hello.sender_id]);
  }

  // A standby relays the connection once, so that two of them form no loop.
  void accept_witness(std::unique_ptr<Connection> connection, Hello hello) {
    if (leader_) return leader_->accept_connection(std::move(connection), hello);
    const std::string* address = get_consensus() ? get_consensus()->find_leader_address() : nullptr;
    if (address == nullptr || std::exchange(hello.sender_id, 1) != 0) return;
    relay_.accept_connection(std::move(connection), hello, *address);
  }

  void send_addresses(Connection& connection) {
    Consensus* consensus = get_consensus();
    if (consensus == nullptr || !(consensus->is_leader() || consensus->find_leader())) return;
    const std::vector<std::string>& addresses = consensus->get_peers().get_addresses();
    if (addresses.size() > 1) send_message(connection, ManagerAddresses{addresses});
  }

  void handle_term_end() override { keeper_.restart(); }

  // Returns whether this manager may lead with the stored membership. Otherwise it exits if it has
  // been replaced, or joins the later list, before it admits the replica that has reported that.
  bool check_manager_list() {
    const Membership& membership = get_stored_state().membership;
    if (is_former_manager(membership, address_)) {
      handle_fatal_error(make_replaced_manager_error(address_));
      return false;
    }
    if (!replicated_store_ || !is_rule_enabled(SafetyRule::kLatestManagers)) return true;
    const ManagerList& own_list = get_consensus()->get_list();
    ManagerList latest_list = merge_manager_lists(own_list, get_active_managers(membership));
    if (latest_list.addresses == own_list.addresses) return true;
    if (leader_) keeper_.restart();
    replicated_store_->adopt_list(std::move(latest_list));
    return false;
  }

  // On etcd every list has at most one leader, so a later one in the file counts at once.
  ManagerList get_own_list() {
    if (replicated_store_) return get_consensus()->get_list();
    const ManagerList stored_list = get_manager_list(get_stored_state().membership);
    const ManagerList file_list = make_manager_list(config_.managers);
    return stored_list.addresses.empty() || is_successor(file_list, stored_list) ? file_list
                                                                                 : stored_list;
  }

  void destroy_leader() {
    replacement_detector_.reset();
    leader_.reset();
  }

  void handle_leadership_gain() override {
    confirmation_.clear_answers();
    if (!check_manager_list()) return;
    spdlog::info("the manager leads: address={} failure_epoch={}", address_,
                 get_stored_state().failure_log.get_epoch());
    leadership_start_time_ = scheduler_.get_time();
    leader_ = std::make_unique<Leader>(address_, pid_, options_, scheduler_, keeper_,
                                       get_consensus(), acceptor_);
    replacement_detector_.emplace(config_.cluster_id, address_, options_, scheduler_, network_,
                                  keeper_, leader_->get_replicas());
    record_active_managers(get_own_list(), keeper_);
    leader_->get_replicas().set_managers(get_consensus(), config_);
    if (on_stopped_) leader_->get_replicas().prepare_stop();
    watchers_.announce_leadership();
  }

  void handle_leadership_loss() override {
    spdlog::warn("the manager no longer leads: address={}", address_);
    destroy_leader();
    finish_stop();
  }

  void handle_stored_change(const StateChange& change) override {
    if (leader_ && (!change.membership || check_manager_list())) {
      leader_->handle_stored_change(change);
    }
  }

  const std::string& get_address() const override { return address_; }

  bool is_isolated() const override {
    return leader_ && !leader_->get_replicas().has_attached_majority() &&
           scheduler_.get_time() - leadership_start_time_ >= options_.min_leadership_duration;
  }

  bool is_replica_attached(NodeId node_id, size_t replica_index) const override {
    return leader_->get_replicas().is_attached(node_id, replica_index);
  }

  void handle_fatal_error(Status error) override {
    keeper_.stop();
    fatal_error_timer_.defer([this, error = std::move(error)] {
      acceptor_.close();
      destroy_leader();
      witness_.reset();
      replicated_store_.reset();
      on_fatal_error_(error);
    });
  }

  const ClusterConfig config_;
  const std::string address_;
  const uint32_t pid_;
  const ManagerOptions options_;
  Scheduler& scheduler_;
  Network& network_;
  FatalErrorCallback on_fatal_error_;
  // Null with etcd.
  std::unique_ptr<ReplicatedStateStore> replicated_store_;
  std::optional<LeaderlessWitness> witness_;
  ListConfirmation confirmation_{config_, address_, network_, [this] { apply_confirmation(); }};
  Timer confirmation_timer_{scheduler_};
  StateKeeper keeper_;
  WatcherSet watchers_;
  std::unique_ptr<Leader> leader_;
  TimePoint leadership_start_time_;
  std::optional<ReplacementDetector> replacement_detector_;
  HelloAcceptor acceptor_;
  std::map<uint64_t, MessageChannel> leaderless_channels_;
  uint64_t next_channel_id_ = 0;
  PeerRelay relay_{network_};
  Timer fatal_error_timer_;
  Task on_stopped_;
  uint64_t catch_up_position_ = 0;
  Timer stop_timer_;
  Timer stop_poll_timer_;
};

Manager::Manager(const ClusterConfig& config, std::string address, uint32_t pid,
                 Scheduler& scheduler, Network& network, StateStore& store,
                 const ManagerOptions& options)
    : implementation_(std::make_unique<Implementation>(config, std::move(address), pid, scheduler,
                                                       network, store, options)) {}

Manager::~Manager() = default;

Status Manager::start(FatalErrorCallback on_fatal_error) {
  return implementation_->start(std::move(on_fatal_error));
}

void Manager::stop(Task on_stopped) { implementation_->stop(std::move(on_stopped)); }

bool Manager::is_leader() const { return implementation_->get_leader() != nullptr; }

const FailureLog& Manager::get_failure_log() const {
  return implementation_->get_stored_state().failure_log;
}

ClusterStatus Manager::get_cluster_status() const {
  return implementation_->get_leader()->get_cluster_status();
}

}  // namespace minitx
