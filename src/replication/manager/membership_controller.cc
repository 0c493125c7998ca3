#include "manager/membership_controller.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "base/errors.h"
#include "base/safety_rules.h"
#include "control/quorum.h"
#include "control/replacement_rule.h"
#include "manager/membership_changes.h"

namespace minitx {
namespace {

// This is below a tool's timeout for one answer, so the tool learns which node delays its change.
constexpr Duration kSyncTimeout = 1s;

}  // namespace

MembershipController::MembershipController(const ManagerOptions& options, Scheduler& scheduler,
                                           StateKeeper& keeper, ReplicaDirectory& replicas)
    : options_(options),
      scheduler_(scheduler),
      keeper_(keeper),
      replicas_(replicas),
      waiter_timer_(scheduler) {}

template <typename Request>
MembershipController::SyncQuorum MembershipController::get_sync_quorum(const Request& request) {
  if constexpr (std::is_same_v<Request, ReplaceReplica>) {
    const NodeSupervisor& supervisor = replicas_.get_supervisor(request.node_id);
    const std::optional<size_t> index = supervisor.find_replica(request.new_replica.address);
    // A node's only replica has approved its move with its directory.
    if (!index || keeper_.get_state().membership.nodes[request.node_id].replicas.size() == 1) {
      return {request.node_id, request.node_id + 1};
    }
    return {request.node_id, request.node_id + 1,
            get_replacement_quorum(supervisor.get_status().replicas, *index), index};
  } else if constexpr (std::is_same_v<Request, EnlargeNode>) {
    return {request.node_id, request.node_id + 1};
  } else {
    return {};
  }
}

template <typename Request>
Status MembershipController::check_new_change(const Request& request) {
  // Other changes merge with those that the manager has not heard of, but a reused node id cannot.
  if constexpr (std::is_same_v<Request, AddNodes>) {
    MINITX_RETURN_IF_ERROR(replicas_.check_confirmation());
    // The copies of a new node would later show that no move has happened.
    MINITX_RETURN_IF_ERROR(replicas_.check_managers_unreplaced());
  }
  return check_quorum(get_sync_quorum(request), /*min_version=*/0);
}

Status MembershipController::check_new_change(const ReplaceReplica& request) {
  const NodeId node_id = request.node_id;
  const std::vector<NodeConfig>& stored_nodes = keeper_.get_stored_state().membership.nodes;
  // The supervisor still counts a replica whose replacement is not stored.
  if (node_id >= stored_nodes.size() ||
      encode(stored_nodes[node_id]) != encode(keeper_.get_state().membership.nodes[node_id]) ||
      !replicas_.get_supervisor(node_id).find_replica(request.old_address)) {
    return make_error(StatusCode::kUnavailable,
                      "another change of the node is being stored: node_id={}", node_id);
  }
  if (!is_rule_enabled(SafetyRule::kReplacementQuorum)) return {};
  const NodeSupervisor& supervisor = replicas_.get_supervisor(node_id);
  return check_replacement(node_id, supervisor.get_status().replicas,
                           *supervisor.find_replica(request.old_address));
}

Status MembershipController::check_quorum(const SyncQuorum& quorum, uint64_t min_version) const {
  if (!is_rule_enabled(SafetyRule::kSyncedMembership)) return {};
  const std::vector<NodeConfig>& nodes = keeper_.get_state().membership.nodes;
  const size_t end_node_id = std::min<size_t>(quorum.end_node_id, nodes.size());
  for (NodeId node_id = quorum.first_node_id; node_id < end_node_id; ++node_id) {
    const size_t count =
        replicas_.count_synced_replicas(node_id, min_version, quorum.skipped_index);
    const size_t required_count =
        quorum.required_count.value_or(get_majority_count(nodes[node_id].replicas.size()));
    if (count >= required_count) continue;
    return make_error(StatusCode::kUnavailable,
                      "{}; start or repair them, and repeat the command: node_id={} "
                      "replica_count={} required_count={}",
                      min_version == 0
                          ? "too few replicas are connected to store the change"
                          : "the managers have stored the change, but too few replicas have",
                      node_id, count, required_count);
  }
  return {};
}

// A replica may have another membership under an earlier version, but not under the latest.
Status MembershipController::check_sync(const SyncQuorum& quorum) const {
  return check_quorum(quorum, keeper_.get_state().membership.version);
}

Status MembershipController::check_not_withdrawn(const ReplaceReplica& request) const {
  const std::vector<ReplicaConfig>& replicas =
      keeper_.get_state().membership.nodes[request.node_id].replicas;
  if (std::ranges::count(replicas, request.new_replica.address, &ReplicaConfig::address) != 0)
    return {};
  return make_error(
      StatusCode::kUnavailable,
      "the replacement is withdrawn, because too few replicas have stored it: node_id={}",
      request.node_id);
}

void MembershipController::store_membership(Membership membership) {
  ++membership.version;
  ClusterState& state = keeper_.modify_state();
  state.ballots.resize(membership.nodes.size());
  state.membership = std::move(membership);
}

template <typename Request>
Status MembershipController::start_change(const Request& request, DoneCallback on_done) {
  Membership membership = keeper_.get_state().membership;
  MINITX_RETURN_IF_ERROR(change_membership(request, membership));
  if (encode(membership) != encode(keeper_.get_state().membership)) {
    if (const Status status = check_new_change(request); !status.ok()) {
      // The replicas may be absent only because they have moved to a new leader.
      // The replicas that have just reconnected are admitted meanwhile.
      keeper_.run_when_stored([this, request, status, on_done = std::move(on_done)]() mutable {
        const bool is_final = check_new_change(request).code() == status.code();
        on_done({is_final ? status.code() : StatusCode::kUnavailable, status.message()});
      });
      return {};
    }
    if constexpr (std::is_same_v<Request, ReplaceReplica>) {
      NodeSupervisor& supervisor = replicas_.get_supervisor(request.node_id);
      supervisor.record_replacement(*supervisor.find_replica(request.old_address),
                                    keeper_.get_state().membership);
    }
    store_membership(std::move(membership));
  }
  keeper_.run_when_stored([this, request, on_done = std::move(on_done)]() mutable {
    keeper_.modify_state().acknowledged_membership_version =
        keeper_.get_stored_state().membership.version;
    keeper_.run_when_stored([this, request, on_done = std::move(on_done)]() mutable {
      waiters_.push_back(
          {get_sync_quorum(request), scheduler_.get_time() + kSyncTimeout,
           [this, request, on_done = std::move(on_done)](const Status& status) mutable {
             on_done(status.ok() ? check_not_withdrawn(request) : status);
           }});
      finish_waiters();
    });
  });
  return {};
}

template Status MembershipController::start_change(const ReplaceReplica&, DoneCallback);
template Status MembershipController::start_change(const AddNodes&, DoneCallback);
template Status MembershipController::start_change(const AddManagers&, DoneCallback);
template Status MembershipController::start_change(const EnlargeNode&, DoneCallback);

void MembershipController::handle_membership_sync() {
  if (!waiters_.empty()) waiter_timer_.defer([this] { finish_waiters(); });
}

void MembershipController::finish_waiters() {
  for (auto waiter = waiters_.begin(); waiter != waiters_.end();) {
    const Status status = check_sync(waiter->quorum);
    if (!status.ok() && scheduler_.get_time() < waiter->deadline) {
      ++waiter;
      continue;
    }
    waiter->on_done(status);
    waiter = waiters_.erase(waiter);
  }
  if (waiters_.empty()) return;
  waiter_timer_.start_at(waiters_.front().deadline, [this] { finish_waiters(); });
}

// A restart waits for every node that may have served, so a node whose replicas may never start
// must not become a member.
void MembershipController::handle_planned_replica(const std::string& address) {
  const TimePoint now = scheduler_.get_time();
  planned_contact_times_[address] = now;
  std::erase_if(planned_contact_times_,
                [&](const auto& entry) { return now - entry.second > options_.replica_timeout; });
  const auto has_answered = [&](const NodeConfig& node) {
    return std::ranges::all_of(node.replicas, [&](const ReplicaConfig& replica) {
      return planned_contact_times_.contains(replica.address);
    });
  };
  const std::vector<NodeConfig>& planned_nodes = keeper_.get_state().membership.planned_nodes;
  const auto first_absent = std::ranges::find_if_not(planned_nodes, has_answered);
  if (first_absent == planned_nodes.begin() || !check_new_change(AddNodes{}).ok()) return;
  Membership membership = keeper_.get_state().membership;
  if (!first_unsynced_node_id_) first_unsynced_node_id_ = membership.nodes.size();
  membership.nodes.insert(membership.nodes.end(), planned_nodes.begin(), first_absent);
  membership.planned_nodes.assign(first_absent, planned_nodes.end());
  spdlog::info("planned nodes are added: node_count={} planned_node_count={}",
               membership.nodes.size(), membership.planned_nodes.size());
  store_membership(std::move(membership));
}

bool MembershipController::is_node_addition_synced(NodeId node_id) {
  if (!first_unsynced_node_id_ || node_id < *first_unsynced_node_id_) return true;
  if (check_sync({.end_node_id = *first_unsynced_node_id_}).ok()) first_unsynced_node_id_.reset();
  return !first_unsynced_node_id_;
}

}  // namespace minitx
