#include "simulator/cluster.h"

#include <fmt/format.h>

#include <algorithm>

#include "base/errors.h"
#include "node/node_state.h"
#include "storage/image.h"

namespace minitx::simulator {
namespace {

// A server takes the next port each time it moves.
constexpr uint32_t kPortsPerServer = 100;
constexpr Duration kImpairmentPollInterval = 25ms;
// After a fault has ended, held messages and syncs need this long to catch up.
constexpr Duration kImpairmentTail = 100ms;

// Leaves out the persisted LSNs, which a primary learns before its followers.
Bytes encode_tables(const Replica& replica) {
  const NodeState& state = *replica.get_node_state();
  return encode(state.get_failure_log().get_entries_after(0), state.get_outcomes().make_snapshot(),
                state.get_open_votes().size(), state.get_speculative_commits().get_commit_count());
}

// Returns nullptr if the first `size` bytes and the tables of the two replicas are equal.
const char* find_difference(Replica& replica, Replica& primary, uint64_t size) {
  Image* image = replica.get_image();
  if (image == nullptr || image->get_size() < size) return "the image is missing or too small";
  if (!image->load_range(0, size) || !primary.get_image()->load_range(0, size)) {
    return "the image is not loaded";
  }
  if (image->read(0, size) != primary.get_image()->read(0, size)) return "the bytes differ";
  return encode_tables(replica) != encode_tables(primary) ? "the tables differ" : nullptr;
}

}  // namespace

SimulatedCluster::SimulatedCluster(SimulationState& state,
                                   DirectoryInitializer initialize_directory)
    : state_(state), nodes_(state.scenario.node_count) {
  state.config.cluster_id = state.random.draw_bits();
  state.config.settings = state.scenario.settings;
  if (state.scenario.proxies) start_proxies();
  for (uint32_t index = 0; index < state.scenario.manager_count; ++index) {
    const auto& host = managers_.emplace_back(
        std::make_unique<ManagerHost>(state, fmt::format("manager{}", index), shared_store_));
    add_server(*host, index);
    state.config.managers.push_back({host->get_address()});
  }
  if (state.scenario.uses_shared_store) state.config.etcd_endpoints = {"store:1"};
  for (NodeId node_id = 0; node_id < nodes_.size(); ++node_id) {
    add_node(node_id, initialize_directory);
  }
  state.initial_nodes = state.config.nodes;
  if (state.scenario.has_added_node) {
    state.initial_nodes.pop_back();
    for (const auto& host : nodes_.back().replicas) host->is_held = true;
  }
  for (Host* host : hosts_) host->start();
  poll_impairments();
}

SimulatedCluster::~SimulatedCluster() {
  for (Host* host : hosts_) host->Host::crash(CrashKind::kKill);
  for (const auto& proxy : proxies_) proxy->crash(CrashKind::kKill);
}

// The last machine has only clients.
void SimulatedCluster::start_proxies() {
  const Scenario& scenario = state_.scenario;
  const uint32_t server_machine_count =
      std::max({2U, scenario.replica_count, scenario.manager_count});
  for (uint32_t index = 0; index <= server_machine_count; ++index) {
    const std::string& machine = state_.machines.emplace_back(fmt::format("m{}", index));
    if (state_.random.draw_chance(scenario.proxies->missing_probability)) continue;
    proxies_.push_back(std::make_unique<ProxyHost>(state_, machine, index < server_machine_count));
    proxies_.back()->start();
  }
}

void SimulatedCluster::add_server(Host& host, size_t machine_index) {
  hosts_.push_back(&host);
  if (state_.machines.empty()) return;
  host.assign_machine(state_.machines[machine_index % (state_.machines.size() - 1)],
                      kPortsPerServer * hosts_.size());
}

ReplicaHost* SimulatedCluster::find_primary(NodeId node_id) const {
  for (const auto& host : nodes_[node_id].replicas) {
    if (host->is_serving()) return host.get();
  }
  return nullptr;
}

void SimulatedCluster::save_manager_state() {
  shared_store_.old_state = shared_store_.state;
  for (const auto& host : managers_) host->old_disk = host->get_disk().take_snapshot();
}

Status SimulatedCluster::check_membership() const {
  for (const auto& host : managers_) {
    if (host->get_leader() == nullptr) continue;
    std::vector<NodeConfig> nodes;
    for (const NodeStatus& node : host->get_leader()->get_cluster_status().nodes) {
      nodes.push_back(node.config);
    }
    if (encode(nodes) == encode(state_.config.nodes)) return {};
  }
  return make_violation("membership_lost", "no leader has the confirmed membership");
}

void SimulatedCluster::update_impairments() {
  for (NodeId node_id = 0; node_id < nodes_.size(); ++node_id) update_impairment(node_id);
}

bool SimulatedCluster::is_healthy() const {
  for (NodeId node_id = 0; node_id < nodes_.size(); ++node_id) {
    if (!is_node_healthy(node_id)) return false;
  }
  return std::any_of(managers_.begin(), managers_.end(),
                     [](const auto& host) { return host->get_leader() != nullptr; });
}

std::string SimulatedCluster::describe_replicas() const {
  std::string text;
  for (const Node& node : nodes_) {
    for (const auto& host : node.replicas) {
      const ReplicaStatus status =
          host->is_running() ? host->get_replica()->get_status() : ReplicaStatus();
      text += fmt::format(
          "\n  {} role={} ballot={} is_serving={} last_lsn={:#x} "
          "persisted_lsn={:#x} lock_count={} {}",
          host->get_name(), get_role_name(status.role), status.ballot, status.is_serving,
          status.last_lsn, status.persisted_lsn, status.lock_count, status.problem);
    }
  }
  return text;
}

Status SimulatedCluster::check_health() const {
  return is_healthy() ? Status() : make_violation("no_progress", "unhealthy" + describe_replicas());
}

Status SimulatedCluster::check_tables_drained(std::span<const char* const> statistic_names) const {
  MINITX_RETURN_IF_ERROR(check_health());
  for (NodeId node_id = 0; node_id < nodes_.size(); ++node_id) {
    const auto statistics = find_primary(node_id)->get_replica()->get_status().statistics;
    for (const char* name : statistic_names) {
      const auto statistic = std::find_if(statistics.begin(), statistics.end(),
                                          [&](const Statistic& item) { return item.name == name; });
      MINITX_CHECK(statistic != statistics.end(), "missing statistic: name={}", name);
      if (statistic->value != 0) {
        return make_violation("table_not_drained",
                              fmt::format("node_id={} {}={}", node_id, name, statistic->value));
      }
    }
  }
  return {};
}

Status SimulatedCluster::check_replicas_identical() const {
  MINITX_RETURN_IF_ERROR(check_health());
  const uint64_t size = state_.layout.get_node_bytes();
  // The images on disk load together, since the polls would run out with one load per poll.
  for (const auto& node : nodes_) {
    for (const auto& host : node.replicas) {
      Image* image = host->get_replica()->get_image();
      if (image != nullptr && image->get_size() >= size) image->load_range(0, size);
    }
  }
  for (NodeId node_id = 0; node_id < nodes_.size(); ++node_id) {
    Replica& primary = *find_primary(node_id)->get_replica();
    for (const auto& host : nodes_[node_id].replicas) {
      Replica& replica = *host->get_replica();
      const char* difference = find_difference(replica, primary, size);
      if (difference != nullptr) {
        return make_violation("replicas_differ", fmt::format("{}: {}{}", host->get_name(),
                                                             difference, describe_replicas()));
      }
    }
  }
  return {};
}

void SimulatedCluster::add_node(NodeId node_id, DirectoryInitializer initialize_directory) {
  NodeConfig& config = state_.config.nodes.emplace_back(NodeConfig{state_.layout.get_node_bytes()});
  for (size_t index = 0; index < state_.scenario.replica_count; ++index) {
    const auto& host = nodes_[node_id].replicas.emplace_back(std::make_unique<ReplicaHost>(
        state_, fmt::format("node{}{:c}", node_id, 'a' + static_cast<int>(index)), node_id,
        [this, node_id, index] { record_crash(node_id, index); }));
    add_server(*host, node_id + index);
    config.replicas.push_back({host->get_address()});
    initialize_directory(*host);
  }
}

bool SimulatedCluster::is_node_healthy(NodeId node_id) const {
  const ReplicaHosts& replicas = nodes_[node_id].replicas;
  const auto is_serving = [](const auto& host) { return host->is_serving(); };
  return std::count_if(replicas.begin(), replicas.end(), is_serving) == 1 &&
         std::all_of(replicas.begin(), replicas.end(),
                     [](const auto& host) { return host->is_healthy(); });
}

void SimulatedCluster::update_impairment(NodeId node_id) {
  Node& node = nodes_[node_id];
  const WorldTime now = state_.world.get_time();
  if (!is_node_healthy(node_id)) {
    node.last_impaired_time = now;
    if (node.impairment == nullptr) {
      node.impairment = &state_.history.impairments.emplace_back(Impairment{now});
    }
  } else if (now >= node.last_impaired_time + kImpairmentTail) {
    node.impairment = nullptr;
    node.crashed_replica_indexes.clear();
    for (const auto& host : node.replicas) host->has_replaced_disk = false;
  }
}

void SimulatedCluster::record_crash(NodeId node_id, size_t replica_index) {
  update_impairment(node_id);
  Node& node = nodes_[node_id];
  node.crashed_replica_indexes.insert(replica_index);
  for (size_t index = 0; index < node.replicas.size(); ++index) {
    // It discards its copy whenever it finds the damage.
    if (node.replicas[index]->has_flipped_bit) node.crashed_replica_indexes.insert(index);
  }
  node.impairment->last_crash_time = state_.world.get_time();
  ++node.impairment->crash_count;
  node.impairment->has_majority_crashed =
      node.crashed_replica_indexes.size() > node.replicas.size() / 2;
}

void SimulatedCluster::poll_impairments() {
  for (NodeId node_id = 0; node_id < nodes_.size(); ++node_id) {
    if (nodes_[node_id].impairment != nullptr) update_impairment(node_id);
  }
  state_.world.schedule_task(kImpairmentPollInterval, [this] { poll_impairments(); });
}

}  // namespace minitx::simulator
