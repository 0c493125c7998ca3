#include "manager/leader.h"

#include <algorithm>
#include <utility>

#include "base/errors.h"
#include "base/safety_rules.h"
#include "control/former_managers.h"
#include "control/quorum.h"
#include "control/replacement_rule.h"
#include "manager/membership_changes.h"

namespace minitx {
namespace {

bool has_replica(const Membership& membership, const std::string& address) {
  return std::ranges::any_of(membership.nodes, [&](const NodeConfig& node) {
    return std::ranges::count(node.replicas, address, &ReplicaConfig::address) != 0;
  });
}

}  // namespace

Leader::Tool::Tool(Leader& leader, ChannelId id)
    : channel([&leader, id](ByteView message) { return leader.handle_tool_message(id, message); },
              [&leader, id] { leader.tools_.erase(ChannelId{id}); }) {}

Leader::Leader(std::string address, uint32_t pid, const ManagerOptions& options,
               Scheduler& scheduler, StateKeeper& keeper, const Consensus* consensus,
               HelloAcceptor& acceptor)
    : address_(std::move(address)),
      pid_(pid),
      keeper_(keeper),
      consensus_(consensus),
      acceptor_(acceptor),
      replicas_(options, scheduler, keeper),
      subscribers_(scheduler, replicas_.get_old_disk_detector()),
      marker_timer_(scheduler) {
  if (consensus != nullptr) store_former_managers(consensus->get_list().former_addresses);
}

void Leader::store_former_managers(std::span<const std::string> addresses) {
  Membership membership = keeper_.get_state().membership;
  if (!add_former_managers(addresses, membership)) return;
  ++membership.version;
  keeper_.modify_state().membership = std::move(membership);
}

void Leader::reserve_manager_addresses(std::span<const std::string> addresses) {
  std::ranges::copy(addresses, std::back_inserter(added_manager_addresses_));
}

void Leader::accept_connection(std::unique_ptr<Connection> connection, const Hello& hello) {
  switch (hello.purpose) {
    case ConnectionPurpose::kControl:
      return replicas_.accept_connection(std::move(connection), hello);
    case ConnectionPurpose::kSubscriber:
      schedule_marker_repair(hello.failure_log.epoch);
      return subscribers_.accept_connection(std::move(connection), hello,
                                            keeper_.get_stored_state());
    case ConnectionPurpose::kAdministration: {
      const ChannelId id = next_channel_id_++;
      return tools_.try_emplace(id, *this, id).first->second.channel.adopt(std::move(connection));
    }
    default:
      send_refusal(*connection, make_error(StatusCode::kInvalidArgument,
                                           "the server is a manager: address={} purpose={}",
                                           address_, static_cast<int>(hello.purpose)));
  }
}

void Leader::handle_stored_change(const StateChange& change) {
  // Encoded once for thousands of receivers.
  std::vector<Bytes> messages;
  if (!change.failure_entries.entries.empty()) {
    messages.push_back(encode(FailureEntries::kType, change.failure_entries));
  }
  if (change.membership) messages.push_back(encode(Membership::kType, *change.membership));
  replicas_.handle_stored_change(change, messages);
  for (const Bytes& message : messages) subscribers_.broadcast_message(message);
}

ClusterStatus Leader::get_cluster_status() const {
  const ClusterState& state = keeper_.get_stored_state();
  return {state.failure_log.get_epoch(),
          state.membership.version,
          address_,
          pid_,
          replicas_.get_node_statuses(),
          consensus_ ? consensus_->list_lagging_managers() : std::vector<std::string>(),
          consensus_ ? static_cast<uint32_t>(consensus_->get_list().addresses.size()) : 0,
          acceptor_.check_capacity().message()};
}

template <typename Reply>
void Leader::send_reply(ChannelId id, const Reply& reply) {
  const auto found = tools_.find(id);
  if (found == tools_.end()) return;
  found->second.has_request = false;
  found->second.channel.send(reply);
}

void Leader::reply_when_stored(ChannelId id) {
  keeper_.run_when_stored([this, id] {
    const ClusterState& state = keeper_.get_stored_state();
    send_reply(id, ChangeReply{state.failure_log.get_epoch(), state.membership});
  });
}

Status Leader::check_adoption() const {
  if (!replicas_.is_adopting_state()) return {};
  return make_error(StatusCode::kUnavailable,
                    "the manager is collecting the replicas' state: address={}", address_);
}

Status Leader::check_confirmation() const {
  const std::optional<NodeId> node_id = replicas_.find_unconfirmed_node();
  if (!node_id) return {};
  return make_error(StatusCode::kUnavailable,
                    "the manager has not heard from a quorum of a node since it started, so its "
                    "state may be old; start the node's replicas: node_id={}",
                    *node_id);
}

Status Leader::check_manager_addresses(const Membership& membership) const {
  std::vector<std::string> addresses = added_manager_addresses_;
  if (consensus_ != nullptr)
    std::ranges::copy(consensus_->get_list().addresses, std::back_inserter(addresses));
  for (const std::string& address : addresses) {
    if (!has_replica(membership, address) || has_replica(keeper_.get_state().membership, address)) {
      continue;
    }
    return make_error(StatusCode::kFailedPrecondition,
                      "a new replica has the address of a manager; install a cluster.toml that "
                      "lists the current managers: address={}",
                      address);
  }
  return {};
}

Status Leader::check_remaining_replicas(const ReplaceReplica& request) {
  const NodeId node_id = request.node_id;
  const std::vector<NodeConfig>& stored_nodes = keeper_.get_stored_state().membership.nodes;
  // The supervisor still counts a replica whose replacement is not stored.
  if (node_id >= stored_nodes.size() ||
      encode(stored_nodes[node_id]) != encode(keeper_.get_state().membership.nodes[node_id]) ||
      !replicas_.get_supervisor(node_id).find_replica(request.old_address)) {
    return make_error(StatusCode::kUnavailable,
                      "another change of the node is being stored: node_id={}", node_id);
  }
  if (request.accepts_data_loss || !is_rule_enabled(SafetyRule::kReplacementQuorum)) return {};
  const NodeSupervisor& supervisor = replicas_.get_supervisor(node_id);
  return check_replacement(node_id, supervisor.get_status().replicas,
                           *supervisor.find_replica(request.old_address));
}

Status Leader::handle_request(ChannelId id, const GetClusterStatus&) {
  replicas_.poll_replicas([this, id] { send_reply(id, get_cluster_status()); });
  return {};
}

Status Leader::handle_request(ChannelId id, const ResumeNodes& request) {
  MINITX_RETURN_IF_ERROR(check_adoption());
  replicas_.poll_replicas([this, id, request] {
    const Status status = replicas_.resume_nodes(request);
    status.ok() ? reply_when_stored(id) : send_reply(id, Refusal{status.code(), status.message()});
  });
  return {};
}

Status Leader::handle_request(ChannelId id, const AppendMarker&) {
  // No node may have reached the marker's epoch before.
  MINITX_RETURN_IF_ERROR(check_confirmation());
  keeper_.modify_state().failure_log.append_entry({.node_id = kMarkerNodeId});
  reply_when_stored(id);
  return {};
}

Status Leader::handle_request(ChannelId id, const StoreEvidence& request) {
  MINITX_RETURN_IF_ERROR(replicas_.merge_evidence(request));
  replicas_.poll_replicas([this, id] {
    replicas_.get_old_disk_detector().store_persisted_lsns();
    keeper_.run_when_stored([this, id, status = get_cluster_status()] { send_reply(id, status); });
  });
  return {};
}

Status Leader::handle_request(ChannelId id, const RecordManagers& request) {
  MINITX_RETURN_IF_ERROR(check_adoption());
  reserve_manager_addresses(request.added_addresses);
  store_former_managers(request.former_addresses);
  reply_when_stored(id);
  return {};
}

// A client may hold a backup's marker that the servers have lost. Nodes refuse that client until
// their failure epoch has reached the marker, so further markers raise it to the client's.
void Leader::schedule_marker_repair(FailureEpoch client_epoch) {
  // A client is usually ahead only until a replica has reported the missing entries.
  constexpr Duration kRepairDelay = 5s;
  // Per leader, because a client's epoch is unverified.
  constexpr size_t kMaxRepairedMarkerCount = 64;
  highest_client_epoch_ = std::max(highest_client_epoch_, client_epoch);
  const auto needs_marker = [this] {
    return keeper_.get_state().failure_log.get_epoch() < highest_client_epoch_ &&
           repaired_marker_count_ < kMaxRepairedMarkerCount;
  };
  if (marker_timer_.is_pending() || !needs_marker()) return;
  marker_timer_.start_after(kRepairDelay, [this, needs_marker] {
    for (; needs_marker() && check_confirmation().ok(); ++repaired_marker_count_) {
      keeper_.modify_state().failure_log.append_entry({.node_id = kMarkerNodeId});
    }
    schedule_marker_repair(0);
  });
}

Status Leader::check_majorities() const {
  const std::vector<NodeStatus> nodes = replicas_.get_node_statuses();
  for (NodeId node_id = 0; node_id < nodes.size(); ++node_id) {
    const std::vector<ReplicaStatus>& replicas = nodes[node_id].replicas;
    const size_t answer_count =
        replicas.size() - std::ranges::count(replicas, ReplicaRole::kDown, &ReplicaStatus::role);
    // A move of the manager does not ask the nodes that are entirely on its host.
    const auto is_on_own_host = [&](const ReplicaConfig& replica) {
      return replica.address.starts_with(address_.substr(0, address_.rfind(':') + 1));
    };
    if (std::ranges::all_of(nodes[node_id].config.replicas, is_on_own_host)) continue;
    if (nodes[node_id].ballot == 0 || answer_count >= get_majority_count(replicas.size())) continue;
    return make_error(StatusCode::kUnavailable,
                      "too few replicas confirm that the only manager has not been replaced; start "
                      "them: node_id={} answer_count={} required_count={}",
                      node_id, answer_count, get_majority_count(replicas.size()));
  }
  return {};
}

// Only the replicas know whether an only manager has a successor, which may assign the same ids.
Status Leader::handle_request(ChannelId id, const AddNodes& request) {
  if (consensus_ == nullptr || consensus_->get_list().addresses.size() > 1 ||
      request.first_node_id != keeper_.get_state().membership.nodes.size()) {
    return handle_request<AddNodes>(id, request);
  }
  replicas_.poll_replicas([this, id, request] {
    Status status = check_majorities();
    if (status.ok()) status = handle_request<AddNodes>(id, request);
    if (!status.ok()) send_reply(id, Refusal{status.code(), status.message()});
  });
  return {};
}

template <typename MembershipRequest>
Status Leader::handle_request(ChannelId id, const MembershipRequest& request) {
  MINITX_RETURN_IF_ERROR(check_adoption());
  Membership membership = keeper_.get_state().membership;
  const Status change_status = change_membership(request, membership);
  const bool is_repeated =
      change_status.ok() && encode(membership) == encode(keeper_.get_state().membership);
  // Other changes merge with those that the manager has not heard of, but a reused node id cannot.
  // A repeated request assigns no id, and its nodes start only after the reply.
  if (std::is_same_v<MembershipRequest, AddNodes> && !is_repeated) {
    MINITX_RETURN_IF_ERROR(check_confirmation());
  }
  MINITX_RETURN_IF_ERROR(change_status);
  if (!is_repeated) {
    MINITX_RETURN_IF_ERROR(check_manager_addresses(membership));
    if constexpr (std::is_same_v<MembershipRequest, ReplaceReplica>) {
      if (const Status status = check_remaining_replicas(request); !status.ok()) {
        // The replicas may be absent only because they have moved to a new leader.
        // Those that have just reconnected are admitted meanwhile.
        keeper_.run_when_stored([this, id, request, status] {
          const bool is_final = check_remaining_replicas(request).code() == status.code();
          send_reply(
              id, Refusal{is_final ? status.code() : StatusCode::kUnavailable, status.message()});
        });
        return {};
      }
    }
    ++membership.version;
    ClusterState& state = keeper_.modify_state();
    state.ballots.resize(membership.nodes.size());
    state.membership = std::move(membership);
  }
  keeper_.run_when_stored([this, id] {
    keeper_.modify_state().acknowledged_membership_version =
        keeper_.get_stored_state().membership.version;
    reply_when_stored(id);
  });
  return {};
}

bool Leader::handle_tool_message(ChannelId id, ByteView message) {
  Tool& tool = tools_.at(id);
  Status status = make_error(StatusCode::kInvalidArgument,
                             "malformed or overlapping administration request: message_type={}",
                             get_message_type(message));
  if (!std::exchange(tool.has_request, true)) {
    dispatch_message<GetClusterStatus, ResumeNodes, AppendMarker, ReplaceReplica, AddNodes,
                     EnlargeNode, StoreEvidence, RecordManagers>(
        message, [&](const auto& request) { status = handle_request(id, request); });
  }
  if (!status.ok()) send_refusal(tool.channel.get_connection(), status);
  return status.ok();
}

}  // namespace minitx
