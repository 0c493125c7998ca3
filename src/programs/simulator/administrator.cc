#include "simulator/administrator.h"

#include <algorithm>
#include <utility>

#include "control/administration_messages.h"
#include "control/manager_list.h"
#include "protocol/message_channel.h"

namespace minitx::simulator {
namespace {

constexpr Duration kRetryInterval = 100ms;

}  // namespace

void Administrator::submit_request(Bytes request, Task on_done,
                                   absl::AnyInvocable<bool()> may_be_refused) {
  requests_.push_back({std::move(request), std::move(on_done), std::move(may_be_refused)});
  if (requests_.size() == 1) send_request();
}

void Administrator::announce_managers(size_t moved_index) {
  const ManagerList list = make_manager_list(state_.config.managers);
  const SetManagers request{list.addresses, list.former_addresses};
  std::deque<MessageChannel> channels;
  size_t finished_count = 0;
  bool is_approved = state_.scenario.uses_shared_store || request.addresses.size() == 1;
  const auto handle_reply = [&](ByteView message) {
    is_approved = is_approved || get_message_type(message) == ManagerAddresses::kType;
    return false;
  };
  const auto send_to = [&](const std::string& address, ConnectionPurpose purpose, NodeId node_id) {
    // Returning false closes the channel.
    MessageChannel& channel = channels.emplace_back(handle_reply, [&] { ++finished_count; });
    channel.connect(process_, address);
    channel.send(
        Hello{.cluster_id = state_.config.cluster_id, .purpose = purpose, .node_id = node_id});
    channel.send(request);
  };
  for (Duration elapsed{}; !is_approved; elapsed += kRetryInterval) {
    if (elapsed > 60s) {
      return state_.report_violation(
          make_violation("no_progress", "no manager approves the new list of managers"));
    }
    for (const std::string& address : request.addresses) {
      if (address == request.addresses[moved_index]) continue;
      send_to(address, ConnectionPurpose::kConsensus, 0);
    }
    state_.world.run_until([&] { return is_approved; }, kRetryInterval);
    channels.clear();
    finished_count = 0;
  }
  for (NodeId node_id = 0; node_id < state_.config.nodes.size(); ++node_id) {
    for (const ReplicaConfig& replica : state_.config.nodes[node_id].replicas) {
      send_to(replica.address, ConnectionPurpose::kAdministration, node_id);
    }
  }
  state_.world.run_until([&] { return finished_count == channels.size(); }, 5s);
}

void Administrator::send_request() {
  connection_.reset();
  if (requests_.empty()) return timer_.cancel();
  manager_address_ = state_.random.draw_element(state_.config.managers).address;
  connection_ = process_.connect(manager_address_, *this);
  send_message(*connection_, Hello{.cluster_id = state_.config.cluster_id,
                                   .purpose = ConnectionPurpose::kAdministration});
  was_refusable_when_sent_ = requests_.front().may_be_refused();
  const Bytes& message = requests_.front().message;
  message.copy(connection_->append_message(message.size()), message.size());
  timer_.start_after(kRetryInterval, [this] { send_request(); });
}

void Administrator::declare_destroyed(const std::string& address) {
  resume_channel_.connect(process_, manager_address_);
  resume_channel_.send(
      Hello{.cluster_id = state_.config.cluster_id, .purpose = ConnectionPurpose::kAdministration});
  resume_channel_.send(ResumeNodes{{address}});
}

void Administrator::handle_message(ByteView message) {
  if (const auto reply = decode_message<ChangeReply>(message)) {
    // The tool rewrites the cluster file, which later processes read.
    state_.config.nodes = reply->membership.nodes;
    std::ranges::copy(reply->membership.planned_nodes, std::back_inserter(state_.config.nodes));
    state_.world.schedule_task(0ns, std::move(requests_.front().on_done));
    requests_.pop_front();
    send_request();
  } else if (const auto refusal = decode_message<Refusal>(message);
             refusal && refusal->code != StatusCode::kUnavailable) {
    if (refusal->code != StatusCode::kFailedPrecondition ||
        !(was_refusable_when_sent_ || requests_.front().may_be_refused())) {
      return state_.report_violation(make_violation("request_refused", refusal->message));
    }
    if (const auto replacement = decode_message<ReplaceReplica>(requests_.front().message);
        replacement && state_.scenario.replica_count > 1) {
      declare_destroyed(replacement->old_address);
    }
    connection_.reset();
    std::rotate(requests_.begin(), requests_.begin() + 1, requests_.end());
  }
}

}  // namespace minitx::simulator
