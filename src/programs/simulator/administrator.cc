#include "simulator/administrator.h"

#include <algorithm>
#include <utility>

#include "control/administration_messages.h"
#include "control/manager_list.h"
#include "control/quorum.h"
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

size_t Administrator::count_replies(const std::vector<std::string>& addresses, const Hello& hello,
                                    MessageType reply_type) {
  const ManagerList list = make_manager_list(state_.config.managers);
  std::deque<MessageChannel> channels;
  size_t reply_count = 0;
  const auto handle_reply = [&](ByteView message) {
    reply_count += get_message_type(message) == reply_type;
    // This result closes the channel.
    return false;
  };
  for (const std::string& address : addresses) {
    MessageChannel& channel = channels.emplace_back(handle_reply, [] {});
    channel.connect(process_, address);
    channel.send(hello);
    channel.send(SetManagers{list.addresses, list.former_addresses, {1, state_.initial_nodes}});
  }
  state_.world.run_until([&] { return reply_count == addresses.size(); }, kRetryInterval);
  return reply_count;
}

void Administrator::send_manager_list(const std::vector<std::string>& addresses, Hello hello,
                                      MessageType reply_type, size_t min_reply_count,
                                      absl::FunctionRef<bool()> is_approval_required) {
  hello.cluster_id = state_.config.cluster_id;
  const WorldTime deadline = state_.world.get_time() + 60s;
  while (state_.violation.ok() && count_replies(addresses, hello, reply_type) < min_reply_count) {
    if (state_.world.get_time() < deadline) continue;
    if (!is_approval_required()) return;
    state_.report_violation(make_violation(
        "no_progress", "too few servers approve the new list of managers: " + addresses.front()));
  }
}

void Administrator::reconfigure_managers(absl::FunctionRef<bool()> can_elect_leader) {
  send_manager_list(make_manager_list(state_.config.managers).addresses,
                    {.purpose = ConnectionPurpose::kConsensus}, ManagerAddresses::kType, 1,
                    can_elect_leader);
}

void Administrator::announce_managers() {
  for (NodeId node_id = 0; node_id < state_.config.nodes.size(); ++node_id) {
    std::vector<std::string> addresses;
    for (const ReplicaConfig& replica : state_.config.nodes[node_id].replicas) {
      addresses.push_back(replica.address);
    }
    send_manager_list(
        addresses, {.purpose = ConnectionPurpose::kAdministration, .node_id = node_id},
        ReplicaStatusReply::kType, get_majority_count(addresses.size()), [] { return true; });
  }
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

void Administrator::declare_destroyed() {
  ResumeNodes resume;
  for (const Request& request : requests_) {
    if (const auto replacement = decode_message<ReplaceReplica>(request.message)) {
      resume.destroyed_addresses.push_back(replacement->old_address);
    }
  }
  if (resume.destroyed_addresses.empty()) return;
  resume_channel_.connect(process_, manager_address_);
  resume_channel_.send(
      Hello{.cluster_id = state_.config.cluster_id, .purpose = ConnectionPurpose::kAdministration});
  resume_channel_.send(resume);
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
    if (state_.scenario.replica_count > 1) declare_destroyed();
    connection_.reset();
    std::rotate(requests_.begin(), requests_.begin() + 1, requests_.end());
  }
}

}  // namespace minitx::simulator
