#include "manager/witness_registry.h"

#include <algorithm>
#include <utility>

#include "control/former_addresses.h"
#include "control/quorum.h"

namespace minitx {
namespace {

// The answers and connections of this interval are evaluated together.
constexpr Duration kProgressDelay = 10ms;

}  // namespace

WitnessRegistry::WitnessRegistry(const ManagerOptions& options, Scheduler& scheduler,
                                 const StateKeeper& keeper, PollFunction poll_replicas)
    : keeper_(keeper),
      poll_replicas_(std::move(poll_replicas)),
      progress_timer_(scheduler),
      client_poller_(options, scheduler) {}

void WitnessRegistry::set_managers(Consensus* consensus, const ClusterConfig& config) {
  consensus_ = consensus;
  file_nodes_ = config.nodes;
  for (NodeId node_id = nodes_.size(); node_id < config.nodes.size(); ++node_id) {
    nodes_.emplace_back();
    update_node(node_id, config.nodes[node_id]);
  }
  update_nodes();
}

void WitnessRegistry::add_node(NodeId node_id, bool is_inherited) {
  is_inherited_.push_back(is_inherited);
  nodes_.resize(std::max(nodes_.size(), is_inherited_.size()));
  nodes_[node_id] = {};
  update_node(node_id, keeper_.get_stored_state().membership.nodes[node_id]);
}

void WitnessRegistry::update_nodes() {
  const Membership& membership = keeper_.get_stored_state().membership;
  client_poller_.set_attempt_count(count_witness_attempts(membership));
  // cluster.toml also lists the planned nodes, which have not served.
  if (nodes_.size() <= membership.nodes.size() + membership.planned_nodes.size()) {
    nodes_.resize(is_inherited_.size());
  }
  for (NodeId node_id = 0; node_id < nodes_.size(); ++node_id) {
    if (node_id < is_inherited_.size()) {
      update_node(node_id, membership.nodes[node_id]);
    } else if (is_canceled_address(membership, nodes_[node_id].replicas.front().address)) {
      // Only an outdated cluster.toml lists this node and the later ones.
      nodes_.resize(node_id);
    }
  }
}

void WitnessRegistry::update_node(NodeId node_id, const NodeConfig& config) {
  WitnessNode& node = nodes_[node_id];
  node.replicas.resize(config.replicas.size());
  for (size_t index = 0; index < config.replicas.size(); ++index) {
    std::string& address = node.replicas[index].address;
    if (address == config.replicas[index].address) continue;
    if (!address.empty()) replacement_addresses_.insert(config.replicas[index].address);
    address = config.replicas[index].address;
  }
  const bool has_complete_history = node_id < is_inherited_.size() && !is_inherited_[node_id];
  node.may_have_served = !has_complete_history ||
                         keeper_.get_state().failure_log.find_latest_entry(node_id) != nullptr;
}

std::vector<std::string> WitnessRegistry::list_unmerged_managers() const {
  return consensus_ != nullptr ? consensus_->list_unmerged_managers() : std::vector<std::string>();
}

std::string_view WitnessRegistry::find_unknown_address(NodeId node_id) const {
  if (node_id >= file_nodes_.size()) return {};
  const Membership& membership = keeper_.get_stored_state().membership;
  const std::vector<ReplicaConfig>& members = membership.nodes[node_id].replicas;
  for (const ReplicaConfig& replica : file_nodes_[node_id].replicas) {
    if (std::ranges::count(members, replica.address, &ReplicaConfig::address) == 0 &&
        check_unused_address(replica.address, membership).ok()) {
      return replica.address;
    }
  }
  return {};
}

bool WitnessRegistry::can_lose_manager(size_t answering_manager_count) const {
  if (consensus_ == nullptr) return answering_manager_count > 1;
  const size_t manager_count = consensus_->get_list().addresses.size();
  return manager_count - consensus_->list_lagging_managers().size() >
         get_majority_count(manager_count);
}

void WitnessRegistry::record_connection(NodeId node_id, size_t replica_index) {
  const std::string& address = nodes_[node_id].replicas[replica_index].address;
  if (replacement_addresses_.erase(address) != 0) return;
  std::erase_if(waivers_, [&](const auto& waiver) {
    return waiver.first == node_id || waiver.second.contains(address);
  });
}

void WitnessRegistry::record_testimony(NodeId node_id, size_t replica_index, Testimony testimony) {
  WitnessReplica& replica = nodes_[node_id].replicas[replica_index];
  if (std::exchange(replica.current_testimony, testimony) >= testimony) return;
  has_new_testimony_ = true;
  schedule_progress_report();
}

void WitnessRegistry::record_answer(NodeId node_id, size_t replica_index, uint64_t poll_id) {
  WitnessReplica& replica = nodes_[node_id].replicas[replica_index];
  replica.answered_poll_id = std::max(replica.answered_poll_id, poll_id);
  replica.answered_testimony = replica.current_testimony;
  schedule_progress_report();
}

void WitnessRegistry::schedule_progress_report() {
  if (inquiries_.empty() || progress_timer_.is_pending()) return;
  progress_timer_.start_after(kProgressDelay, [this] { report_progress(); });
}

void WitnessRegistry::request_poll(NodeId node_id) {
  poll_replicas_(node_id, [] {});
}

void WitnessRegistry::poll_persisted_lsns(NodeId node_id, std::function<void()> on_progress) {
  inquiries_[node_id] = {start_poll(node_id), std::move(on_progress)};
}

void WitnessRegistry::stop_polling(NodeId node_id) {
  inquiries_.erase(node_id);
  client_poller_.forget_node(node_id);
}

uint64_t WitnessRegistry::start_poll(NodeId node_id) {
  has_new_testimony_ = false;
  return open_poll_ids_.emplace_back(poll_replicas_(node_id, [this] {
    open_poll_ids_.pop_front();
    progress_timer_.defer([this] { report_progress(); });
  }));
}

bool WitnessRegistry::has_poll_ended(uint64_t poll_id) const {
  return poll_id != 0 && !std::ranges::binary_search(open_poll_ids_, poll_id);
}

void WitnessRegistry::report_progress() {
  for (const NodeId node_id : list_polled_nodes()) {
    // The callback may erase its inquiry.
    const std::function<void()> on_progress = inquiries_.at(node_id).on_progress;
    on_progress();
  }
  if (has_new_testimony_ && !inquiries_.empty()) start_poll(inquiries_.begin()->first);
}

std::vector<NodeId> WitnessRegistry::list_polled_nodes() const {
  std::vector<NodeId> node_ids;
  node_ids.reserve(inquiries_.size());
  for (const auto& [node_id, inquiry] : inquiries_) node_ids.push_back(node_id);
  return node_ids;
}

uint64_t WitnessRegistry::get_first_poll_id(NodeId node_id) const {
  const auto found = inquiries_.find(node_id);
  return found == inquiries_.end() ? 0 : found->second.first_poll_id;
}

void WitnessRegistry::grant_waiver(NodeId node_id, AddressSet destroyed_addresses) {
  waivers_[node_id] = std::move(destroyed_addresses);
}

AddressSet WitnessRegistry::get_waiver(NodeId node_id) const {
  const auto found = waivers_.find(node_id);
  return found == waivers_.end() ? AddressSet() : found->second;
}

}  // namespace minitx
