#include "replica/link_probe.h"

#include <algorithm>

#include "control/administration_messages.h"

namespace minitx {

LinkProbe::LinkProbe(Scheduler& scheduler, Network& network, const Hello& hello,
                     const NodeConfig& node, const std::string& own_address,
                     const std::vector<std::string>& manager_addresses, Callback callback)
    : callback_(std::move(callback)), timer_(scheduler) {
  timer_.start_after(kLinkProbeTimeout, [this] { report_result(); });
  const auto probe_server = [&](const std::string& address, MessageType reply_type) {
    // Returning false closes the channel.
    const auto on_message = [this, address, reply_type](ByteView message) {
      if (get_message_type(message) == reply_type) std::erase(silent_addresses_, address);
      return false;
    };
    silent_addresses_.push_back(address);
    MessageChannel& channel =
        channels_.try_emplace(address, on_message, [this] { handle_probe_end(); }).first->second;
    channel.connect(network, address);
    channel.send(hello);
    channel.send(GetReplicaStatus{});
  };
  for (const ReplicaConfig& replica : node.replicas) {
    if (replica.address != own_address) probe_server(replica.address, ReplicaStatusReply::kType);
  }
  // A manager refuses that request.
  for (const std::string& address : manager_addresses) probe_server(address, Refusal::kType);
}

void LinkProbe::handle_probe_end() {
  if (std::ranges::none_of(channels_, [](const auto& entry) { return entry.second.is_open(); })) {
    timer_.defer([this] { report_result(); });
  }
}

void LinkProbe::report_result() {
  channels_.clear();
  callback_(silent_addresses_);
}

}  // namespace minitx
