#include "manager/state_keeper.h"

#include <absl/functional/function_ref.h>
#include <absl/strings/numbers.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <utility>

#include "control/manager_list.h"

namespace minitx {
namespace {

// Only on etcd, and no part of ClusterState. While the leader is isolated, its value is
// count_majority_nodes of the attached replicas, in decimal. Otherwise it is empty.
constexpr char kIsolatedKey[] = "isolated";
// Likewise. Its value is the address of the manager that has won the leadership last.
constexpr char kLeaderKey[] = "leader";
constexpr Duration kWriteCheckInterval = 5s;
// No state reaches this version.
constexpr uint64_t kUnreachableVersion = INT64_MAX;

// Counts the nodes with a majority of replicas that satisfy `is_connected(node_id, index)`.
size_t count_majority_nodes(const Membership& membership,
                            absl::FunctionRef<bool(NodeId, size_t)> is_connected) {
  size_t node_count = 0;
  for (NodeId node_id = 0; node_id < membership.nodes.size(); ++node_id) {
    const size_t replica_count = membership.nodes[node_id].replicas.size();
    size_t connected_count = 0;
    for (size_t index = 0; index < replica_count; ++index) {
      if (is_connected(node_id, index)) ++connected_count;
    }
    if (2 * connected_count > replica_count) ++node_count;
  }
  return node_count;
}

}  // namespace

StateKeeper::StateKeeper(const ClusterConfig& config, const ManagerOptions& options,
                         Scheduler& scheduler, StateStore& store, Observer& observer)
    : config_(config),
      options_(options),
      scheduler_(scheduler),
      store_(store),
      observer_(observer),
      timer_(scheduler) {}

void StateKeeper::start() { polls_store() ? watch_leader() : load_state(); }

void StateKeeper::restart() {
  if (is_stopped_) return;
  timer_.cancel();
  drop_leadership();
  start();
}

void StateKeeper::stop() {
  is_stopped_ = true;
  timer_.cancel();
}

ClusterState& StateKeeper::modify_state() {
  schedule_write();
  return state_;
}

void StateKeeper::run_when_stored(Task task) {
  waiting_tasks_.push_back(std::move(task));
  schedule_write();
}

void StateKeeper::watch_leader() {
  store_.load_version([this](StatusOr<uint64_t> version) {
    if (!version.ok()) return retry_after_error(version.status());
    store_error_ = write_check_error_;
    const bool is_takeover_requested = std::exchange(is_takeover_requested_, false);
    const bool has_leader_written = *version != version_;
    if (has_leader_written) {
      version_ = *version;
      version_time_ = scheduler_.get_time();
      awaits_initial_membership_ = false;
    }
    if (version_ == 0 || scheduler_.get_time() - version_time_ >= options_.leader_timeout) {
      return load_state();
    }
    if (is_takeover_requested) return replace_isolated_leader();
    if (has_leader_written && scheduler_.get_time() >= write_check_time_) return check_write();
    timer_.start_after(options_.leader_renewal_interval, [this] { watch_leader(); });
  });
}

// A standby otherwise only reads. etcd checks the permission for a write before the comparison.
void StateKeeper::check_write() {
  store_.compare_and_swap(
      kUnreachableVersion, {{kIsolatedKey, ""}}, [this](const StatusOr<uint64_t>& version) {
        if (is_stopped_) return;
        const bool may_write = version.status().code() == StatusCode::kFailedPrecondition;
        store_error_ = write_check_error_ = may_write ? Status() : version.status();
        if (may_write) write_check_time_ = scheduler_.get_time() + kWriteCheckInterval;
        timer_.start_after(options_.leader_renewal_interval, [this] { watch_leader(); });
      });
}

void StateKeeper::request_takeover(const std::string& replica_address) {
  is_takeover_requested_ = true;
  takeover_request_times_[replica_address] = scheduler_.get_time();
}

std::string StateKeeper::encode_isolation() const {
  if (!is_leader_ || !observer_.is_isolated()) return {};
  const auto is_attached = [this](NodeId node_id, size_t index) {
    return observer_.is_replica_attached(node_id, index);
  };
  return std::to_string(count_majority_nodes(stored_state_.membership, is_attached));
}

void StateKeeper::replace_isolated_leader() {
  std::erase_if(takeover_request_times_, [this](const auto& entry) {
    return scheduler_.get_time() - entry.second >= options_.min_leadership_duration;
  });
  store_.load([this](StatusOr<StoredState> stored) {
    if (!stored.ok()) return retry_after_error(stored.status());
    const auto take_over = [&] {
      // The write fails if the leader has renewed its leadership since the load.
      is_takeover_requested_ = true;
      handle_loaded_state(*stored);
    };
    // The replicas that know of a move no longer connect to the former address.
    if (std::ranges::count(make_manager_list(config_.managers).former_addresses,
                           stored->values[kLeaderKey]) != 0) {
      return take_over();
    }
    if (size_t leader_node_count = 0;
        absl::SimpleAtoi(stored->values[kIsolatedKey], &leader_node_count)) {
      const StatusOr<ClusterState> state = decode_state(config_.cluster_id, stored->values);
      if (!state.ok()) return observer_.handle_fatal_error(state.status());
      const auto is_leaderless = [&](NodeId node_id, size_t index) {
        return takeover_request_times_.contains(
            state->membership.nodes[node_id].replicas[index].address);
      };
      if (leader_node_count == 0 ||
          count_majority_nodes(state->membership, is_leaderless) > leader_node_count) {
        return take_over();
      }
    }
    timer_.start_after(options_.leader_renewal_interval, [this] { watch_leader(); });
  });
}

void StateKeeper::load_state() {
  store_.load([this](StatusOr<StoredState> stored) {
    if (!stored.ok()) return retry_after_error(stored.status());
    if (polls_store() && stored->version != version_) return watch_leader();
    handle_loaded_state(*stored);
  });
}

void StateKeeper::handle_loaded_state(const StoredState& stored) {
  StatusOr<ClusterState> state = decode_state(config_.cluster_id, stored.values);
  if (!state.ok()) return observer_.handle_fatal_error(state.status());
  version_ = stored.version;
  stored_state_ = *state;
  state_ = *std::move(state);
  // etcd may have been restored from a snapshot, and no manager has had its state in memory.
  if (!config_.etcd_endpoints.empty()) {
    for (BallotRecord& record : state_.ballots) record.is_exclusion_unreverted = false;
  }
  if (state_.membership.version == 0) {
    state_.membership = observer_.get_initial_membership().value_or(Membership{});
    state_.ballots.resize(state_.membership.nodes.size());
  }
  awaits_initial_membership_ = state_.membership.version == 0;
  if (!awaits_initial_membership_) return start_write();
  timer_.start_after(options_.leader_renewal_interval, [this] { start(); });
}

void StateKeeper::handle_initial_membership() {
  if (awaits_initial_membership_ && timer_.is_pending()) timer_.defer([this] { start(); });
}

void StateKeeper::retry_after_error(const Status& error) {
  if (error.code() == StatusCode::kCorruption) return observer_.handle_fatal_error(error);
  spdlog::warn("manager state store failed: {}", error.message());
  if (!config_.etcd_endpoints.empty() && error.code() != StatusCode::kFailedPrecondition) {
    store_error_ = error;
  }
  has_seen_other_writer_ |= is_leader_ && error.code() == StatusCode::kFailedPrecondition;
  drop_leadership();
  timer_.start_after(options_.leader_renewal_interval, [this] { start(); });
}

void StateKeeper::drop_leadership() {
  awaits_initial_membership_ = false;
  is_writing_ = false;
  is_write_requested_ = false;
  waiting_tasks_.clear();
  write_tasks_.clear();
  version_time_ = scheduler_.get_time();
  if (std::exchange(is_leader_, false)) observer_.handle_leadership_loss();
}

void StateKeeper::schedule_write() {
  if (std::exchange(is_write_requested_, true) || is_writing_ || is_stopped_) return;
  timer_.defer([this] { start_write(); });
}

void StateKeeper::start_write() {
  is_write_requested_ = false;
  is_writing_ = true;
  write_tasks_ = std::exchange(waiting_tasks_, {});
  change_ = compute_change(stored_state_, state_);
  operations_ = encode_change(config_.cluster_id, stored_state_, state_);
  if (!config_.etcd_endpoints.empty()) {
    const std::string value = encode_isolation();
    // The write that wins the leadership clears the value of the previous leader.
    if (std::exchange(isolation_value_, value) != value || !is_leader_) {
      operations_.push_back({{kIsolatedKey, value}, {kLeaderKey, observer_.get_address()}});
    }
  }
  run_next_operation();
}

void StateKeeper::run_next_operation() {
  store_.compare_and_swap(version_, std::move(operations_.back()),
                          [this](StatusOr<uint64_t> version) {
                            if (is_stopped_) return;
                            if (!version.ok()) return retry_after_error(version.status());
                            version_ = *version;
                            operations_.pop_back();
                            operations_.empty() ? finish_write() : run_next_operation();
                          });
}

void StateKeeper::finish_write() {
  store_error_ = write_check_error_ = {};
  apply_change(change_, stored_state_);
  if (!std::exchange(is_leader_, true)) {
    is_takeover_requested_ = false;
    observer_.handle_leadership_gain();
  } else if (!change_.is_empty()) {
    observer_.handle_stored_change(change_);
  }
  for (Task& task : std::exchange(write_tasks_, {})) {
    if (!is_stopped_) task();
  }
  is_writing_ = false;
  if (is_stopped_) return;
  if (is_write_requested_) {
    timer_.defer([this] { start_write(); });
  } else if (!config_.etcd_endpoints.empty()) {
    // An only manager renews too, so that it stops reporting itself as the leader without etcd.
    timer_.start_after(options_.leader_renewal_interval, [this] { start_write(); });
  }
}

}  // namespace minitx
