#include "manager/leader.h"

#include <algorithm>
#include <utility>

#include "base/errors.h"
#include "manager/exclusion_rule.h"

namespace minitx {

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
      replicas_(options, scheduler, keeper, *this),
      membership_(options, scheduler, keeper, replicas_),
      subscribers_(scheduler, replicas_),
      marker_timer_(scheduler) {}

void Leader::accept_connection(std::unique_ptr<Connection> connection, const Hello& hello) {
  switch (hello.purpose) {
    case ConnectionPurpose::kControl:
      return replicas_.accept_connection(std::move(connection), hello);
    case ConnectionPurpose::kSubscriber:
    case ConnectionPurpose::kWitness:
      schedule_marker_repair(hello.failure_log.epoch);
      discard_exclusions_if_behind(hello.failure_log, keeper_);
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

void Leader::send_change_reply(ChannelId id) {
  const ClusterState& state = keeper_.get_stored_state();
  send_reply(id, ChangeReply{state.failure_log.get_epoch(), state.membership});
}

void Leader::reply_when_stored(ChannelId id) {
  keeper_.run_when_stored([this, id] { send_change_reply(id); });
}

Status Leader::check_adoption() const {
  if (!replicas_.is_adopting_state()) return {};
  return make_error(StatusCode::kUnavailable,
                    "the manager is collecting the replicas' state: address={}", address_);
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
  MINITX_RETURN_IF_ERROR(replicas_.check_confirmation());
  if (const std::optional<NodeId> node_id = replicas_.get_old_disk_detector().find_missing_node()) {
    return make_error(
        StatusCode::kFailedPrecondition,
        "a client has used a node that the manager does not know; start its replicas, "
        "or restart that client and the leading manager if they are destroyed: node_id={}",
        *node_id);
  }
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
    for (; needs_marker() && replicas_.check_confirmation().ok(); ++repaired_marker_count_) {
      keeper_.modify_state().failure_log.append_entry({.node_id = kMarkerNodeId});
    }
    schedule_marker_repair(0);
  });
}

template <typename MembershipRequest>
Status Leader::handle_request(ChannelId id, const MembershipRequest& request) {
  MINITX_RETURN_IF_ERROR(check_adoption());
  return membership_.start_change(request, [this, id](const Status& status) {
    if (!status.ok()) return send_reply(id, Refusal{status.code(), status.message()});
    send_change_reply(id);
  });
}

bool Leader::handle_tool_message(ChannelId id, ByteView message) {
  Tool& tool = tools_.at(id);
  Status status = make_error(StatusCode::kInvalidArgument,
                             "malformed or overlapping administration request: message_type={}",
                             get_message_type(message));
  if (!std::exchange(tool.has_request, true)) {
    dispatch_message<GetClusterStatus, ResumeNodes, AppendMarker, ReplaceReplica, AddNodes,
                     EnlargeNode, StoreEvidence, AddManagers>(
        message, [&](const auto& request) { status = handle_request(id, request); });
  }
  if (!status.ok()) send_refusal(tool.channel.get_connection(), status);
  return status.ok();
}

}  // namespace minitx
