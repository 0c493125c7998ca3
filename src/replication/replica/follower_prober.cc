#include "replica/follower_prober.h"

#include "control/administration_messages.h"
#include "control/quorum.h"

namespace minitx {

void FollowerProber::start_probes(const ClusterConfig& config, const Hello& hello,
                                  const std::string& own_address) {
  if (round_timer_.is_pending()) return;
  hello_ = hello;
  own_address_ = own_address;
  start_round(config);
}

void FollowerProber::stop_probes() {
  round_timer_.cancel();
  channels_.clear();
  has_majority_ = false;
}

void FollowerProber::start_round(const ClusterConfig& config) {
  if (hello_.node_id >= config.nodes.size()) return stop_probes();
  const std::vector<ReplicaConfig>& replicas = config.nodes[hello_.node_id].replicas;
  missing_answer_count_ = get_majority_count(replicas.size()) - 1;
  channels_.clear();
  for (const ReplicaConfig& replica : replicas) {
    if (replica.address == own_address_) continue;
    // Returning false closes the channel.
    const auto on_message = [this](ByteView message) {
      handle_reply(message);
      return false;
    };
    MessageChannel& channel = channels_.emplace_back(on_message, [] {});
    channel.connect(network_, replica.address);
    channel.send(hello_);
    channel.send(GetReplicaStatus{});
  }
  round_timer_.start_after(round_interval_, [this, &config] {
    if (missing_answer_count_ > 0) has_majority_ = false;
    start_round(config);
  });
}

void FollowerProber::handle_reply(ByteView message) {
  const std::optional<ReplicaStatusReply> reply = decode_message<ReplicaStatusReply>(message);
  if (!reply || reply->status.role == ReplicaRole::kPrimary || missing_answer_count_ == 0) return;
  if (--missing_answer_count_ == 0 && !std::exchange(has_majority_, true)) on_majority_();
}

}  // namespace minitx
