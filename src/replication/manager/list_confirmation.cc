#include "manager/list_confirmation.h"

#include <algorithm>

#include "base/safety_rules.h"
#include "control/former_addresses.h"
#include "control/quorum.h"

namespace minitx {

ListConfirmation::ListConfirmation(const ClusterConfig& config, std::string manager_address,
                                   Network& network, Task on_confirmed)
    : config_(config),
      manager_address_(std::move(manager_address)),
      network_(network),
      on_confirmed_(std::move(on_confirmed)) {
  clear_answers();
}

void ListConfirmation::clear_answers() {
  channels_.clear();
  votes_.clear();
  initial_membership_.reset();
  if (!is_rule_enabled(SafetyRule::kConfirmedManagers)) {
    confirm_list(make_manager_list(config_.managers), {});
  }
}

void ListConfirmation::query_next_node() {
  channels_.clear();
  if (config_.nodes.empty()) return;
  const NodeId node_id = query_count_++ % config_.nodes.size();
  for (const ReplicaConfig& replica : config_.nodes[node_id].replicas) {
    // A replica omits a membership with version 0, and then counts only if it connects by itself.
    auto on_message = [this, node_id, &replica,
                       membership = Membership{}](ByteView message) mutable {
      if (auto decoded = decode_message<Membership>(message)) membership = *std::move(decoded);
      const auto managers = decode_message<ManagerAddresses>(message);
      if (managers) record_answer(node_id, replica.address, {membership, managers->addresses});
      return !managers;
    };
    MessageChannel& channel = channels_.emplace_back(std::move(on_message), [] {});
    channel.connect(network_, replica.address);
    channel.send(Hello{.cluster_id = config_.cluster_id,
                       .purpose = ConnectionPurpose::kSubscriber,
                       .node_id = node_id});
  }
}

void ListConfirmation::record_answer(NodeId node_id, const std::string& replica_address,
                                     const ReplicaMembership& answer) {
  const Membership& membership = answer.membership;
  if (initial_membership_ || node_id >= membership.nodes.size()) return;
  // A replica without a stored membership may belong to a planned node, which node 0 never is.
  if (membership.version == 0 && node_id != 0) return;
  const std::vector<ReplicaConfig>& replicas = membership.nodes[node_id].replicas;
  const auto replica = std::ranges::find(replicas, replica_address, &ReplicaConfig::address);
  if (replica == replicas.end()) return;
  if (membership.version >= latest_membership_.version) latest_membership_ = membership;
  ManagerList list = get_manager_list(membership);
  const bool is_stored = !list.addresses.empty();
  if (!is_stored) list.addresses = answer.manager_addresses;
  votes_[node_id][replica - replicas.begin()] = {list.addresses, is_stored};
  if (std::ranges::count(list.addresses, manager_address_) == 0 ||
      !check_manager_addresses(list.addresses).ok() || is_outdated(list.addresses, list)) {
    return;
  }
  size_t vote_count = 0;
  size_t stored_count = 0;
  for (const auto& [index, vote] : votes_[node_id]) {
    if (vote.addresses != list.addresses) continue;
    ++vote_count;
    stored_count += vote.is_stored;
  }
  // The second condition lets one of two replicas confirm, unless it has lost its disk too.
  if (is_majority(vote_count, replicas.size()) ||
      intersects_every_majority(stored_count, replicas.size())) {
    confirm_list(list, membership);
    on_confirmed_();
  }
}

void ListConfirmation::confirm_list(const ManagerList& list, const Membership& replica_membership) {
  Membership membership{.version = 1,
                        .nodes = config_.nodes,
                        .has_pending_managers = replica_membership.has_pending_managers};
  set_manager_list(list, membership);
  if (const ManagerList file_list = make_manager_list(config_.managers);
      file_list.addresses == list.addresses) {
    set_manager_list(file_list, membership);
  }
  merge_replacement(get_replacement(latest_membership_, kCanceledNodeId, 0), membership);
  membership.nodes.resize(count_uncanceled_nodes(membership.nodes, membership));
  if (!latest_membership_.planned_nodes.empty()) {
    membership.nodes.resize(std::min(membership.nodes.size(), latest_membership_.nodes.size()));
  }
  if (membership.nodes.size() == latest_membership_.nodes.size()) {
    membership.planned_nodes = latest_membership_.planned_nodes;
  }
  initial_membership_ = std::move(membership);
  votes_.clear();
}

}  // namespace minitx
