#include "replica/link_probe.h"

#include <algorithm>

#include "control/administration_messages.h"

namespace minitx {

LinkProbe::LinkProbe(Scheduler& scheduler, Network& network, const Hello& hello,
                     const NodeConfig& node, const std::string& own_address, Callback callback)
    : callback_(std::move(callback)), timer_(scheduler) {
  timer_.start_after(kLinkProbeTimeout, [this] { report_result(); });
  for (const ReplicaConfig& replica : node.replicas) {
    if (replica.address == own_address) continue;
    // Returning false closes the channel.
    const auto on_message = [this, address = replica.address](ByteView message) {
      if (get_message_type(message) == ReplicaStatusReply::kType) {
        std::erase(silent_addresses_, address);
      }
      return false;
    };
    silent_addresses_.push_back(replica.address);
    MessageChannel& channel =
        channels_.try_emplace(replica.address, on_message, [this] { handle_probe_end(); })
            .first->second;
    channel.connect(network, replica.address);
    channel.send(hello);
    channel.send(GetReplicaStatus{});
  }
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
