#include "manager/replacement_detector.h"

#include "control/former_addresses.h"
#include "manager/state_adoption.h"

namespace minitx {

ReplacementDetector::ReplacementDetector(ClusterId cluster_id, std::string address,
                                         const ManagerOptions& options, Scheduler& scheduler,
                                         Network& network, StateKeeper& keeper,
                                         const ReplicaDirectory& replicas)
    : cluster_id_(cluster_id),
      address_(std::move(address)),
      options_(options),
      network_(network),
      keeper_(keeper),
      replicas_(replicas),
      timer_(scheduler) {
  // The answers then arrive before adoption_timeout allows the election of a restarted replica.
  timer_.start_after(options_.min_adoption_time, [this] { query_absent_replicas(); });
}

void ReplacementDetector::query_absent_replicas() {
  timer_.start_after(options_.replica_timeout, [this] { query_absent_replicas(); });
  channels_.clear();
  const ClusterState& state = keeper_.get_stored_state();
  for (NodeId node_id = 0; node_id < state.membership.nodes.size(); ++node_id) {
    const std::vector<ReplicaConfig>& replicas = state.membership.nodes[node_id].replicas;
    for (size_t index = 0; index < replicas.size(); ++index) {
      if (replicas_.is_attached(node_id, index)) continue;
      MessageChannel& channel = channels_.emplace_back(
          [this](ByteView message) { return handle_message(message); }, [] {});
      channel.connect(network_, replicas[index].address);
      channel.send(Hello{.cluster_id = cluster_id_,
                         .purpose = ConnectionPurpose::kSubscriber,
                         .node_id = node_id,
                         .failure_log = state.failure_log.create_summary()});
    }
  }
}

bool ReplacementDetector::handle_message(ByteView message) {
  const auto membership = decode_message<Membership>(message);
  if (!membership) return get_message_type(message) == FailureEntries::kType;
  return is_former_manager(*membership, address_) && adopt_membership(*membership, keeper_).ok();
}

}  // namespace minitx
