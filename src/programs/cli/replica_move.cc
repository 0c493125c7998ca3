#include "cli/replica_move.h"

#include <algorithm>
#include <thread>

#include "config/address.h"
#include "config/cluster_file.h"
#include "control/former_addresses.h"
#include "control/replacement_rule.h"
#include "server/address_space.h"
#include "server/stopped_directory.h"

namespace minitx::cli {
namespace {

constexpr Duration kCatchUpTimeout = 10s;
constexpr Duration kCatchUpPollInterval = 50ms;

// Polls while check_replacement expects to allow the move of one of `replicas` soon.
ClusterReport wait_for_voters(AdministrationClient& client,
                              const std::vector<ClusterProcess>& replicas) {
  const auto deadline = std::chrono::steady_clock::now() + kCatchUpTimeout;
  while (true) {
    ClusterReport report = client.get_cluster_report();
    const bool has_joining_voter = std::ranges::any_of(replicas, [&](const auto& replica) {
      const NodeStatus& node = report.status.nodes.at(*replica.node_id);
      return check_replacement(*replica.node_id, node.replicas, replica.index).code() ==
             StatusCode::kUnavailable;
    });
    if (!has_joining_voter || std::chrono::steady_clock::now() >= deadline) return report;
    std::this_thread::sleep_for(kCatchUpPollInterval);
  }
}

Status make_release_error(MembershipEditor& editor, const ClusterProcess& replica,
                          const Host& host) {
  MINITX_ASSIGN_OR_RETURN(const std::string address, editor.create_allocator()(host.name));
  return make_error(StatusCode::kInvalidArgument,
                    "{} is the only copy of its node; stop it, run `minitx release {} --to {}` "
                    "with that host's --cluster, "
                    "copy that directory to the new host, and run this command there with its path "
                    "as --data-directory",
                    replica.get_name(), replica.data_directory, address);
}

// A paused replica is connected to the leader, and one without a link to the leader keeps serving.
bool is_running(AdministrationClient& client, const ClusterProcess& replica) {
  const std::vector<NodeStatus> nodes = client.poll_managers().status.nodes;
  return (*replica.node_id < nodes.size() && nodes[*replica.node_id].replicas[0].pid != 0) ||
         client.poll_replicas({{*replica.node_id, replica.address}})[0].role != ReplicaRole::kDown;
}

}  // namespace

Status replace_replicas(MembershipEditor& editor, MovePlanner& planner,
                        std::vector<ClusterProcess> replicas, const std::string& data_directory) {
  const ClusterReport report = wait_for_voters(editor.get_client(), replicas);
  const AddressAllocator allocate_address = editor.create_allocator();
  std::vector<ReplaceReplica> requests;
  for (const ClusterProcess& replica : replicas) {
    MINITX_RETURN_IF_ERROR(check_replacement(
        *replica.node_id, report.status.nodes.at(*replica.node_id).replicas, replica.index));
    MINITX_ASSIGN_OR_RETURN(
        ReplicaConfig destination,
        planner.plan_move(editor.get_config(), replica, allocate_address, data_directory));
    ClusterProcess moved_replica = replica;
    moved_replica.address = destination.address;
    MINITX_RETURN_IF_ERROR(check_local_address_space(editor.get_config(), {&moved_replica, 1}));
    requests.push_back({*replica.node_id, replica.address, std::move(destination)});
  }
  for (size_t index = 0; index < replicas.size(); ++index) {
    ClusterProcess& replica = replicas[index];
    ClusterConfig config = editor.get_config();
    config.nodes[*replica.node_id].replicas[replica.index] = requests[index].new_replica;
    MINITX_RETURN_IF_ERROR(editor.apply_change(requests[index], config));
    record_move(replica, requests[index].new_replica);
  }
  return editor.start_replicas(replicas, "");
}

Status check_not_proxy_port(const ClusterConfig& config, const std::string& address) {
  MINITX_ASSIGN_OR_RETURN(const HostAndPort parts, split_address(address));
  if (!config.settings.use_proxy || parts.port != get_proxy_port(config)) return {};
  return make_error(StatusCode::kInvalidArgument,
                    "address={} has proxy_port={}; release the directory to another port", address,
                    parts.port);
}

Status move_sole_replica(MembershipEditor& editor, MovePlanner& planner, ClusterProcess replica,
                         const std::string& data_directory) {
  MINITX_ASSIGN_OR_RETURN(const Host host, planner.choose_host(editor.get_config(), replica));
  if (data_directory.empty() || is_running(editor.get_client(), replica)) {
    return make_release_error(editor, replica, host);
  }
  MINITX_ASSIGN_OR_RETURN(
      const MembershipRecord record,
      read_directory_record(data_directory, editor.get_config().cluster_id, *replica.node_id));
  if (!record.is_released) return make_release_error(editor, replica, host);
  if (get_address_host(record.address) != host.name) {
    return make_error(StatusCode::kInvalidArgument,
                      "the directory is released to another host: directory_address={} host={}",
                      record.address, host.name);
  }
  if (record.address != replica.address) {
    MINITX_RETURN_IF_ERROR(check_not_proxy_port(editor.get_config(), record.address));
    MINITX_RETURN_IF_ERROR(check_unused_address(record.address, editor.get_membership()));
  }
  const ReplicaConfig destination{record.address, normalize_data_directory(data_directory),
                                  host.zone};
  // Only the file has the other moves whose replicas have not started yet.
  MINITX_ASSIGN_OR_RETURN(ClusterConfig config, load_cluster_config(editor.get_cluster_file()));
  if (*replica.node_id >= config.nodes.size()) config.nodes = editor.get_config().nodes;
  config.nodes[*replica.node_id].replicas = {destination};
  MINITX_RETURN_IF_ERROR(editor.validate_change(config));
  ClusterProcess moved_replica = replica;
  moved_replica.address = destination.address;
  MINITX_RETURN_IF_ERROR(check_local_address_space(config, {&moved_replica, 1}));
  MINITX_RETURN_IF_ERROR(release_stopped_directory(
      data_directory, {.destination = destination, .default_membership = editor.get_membership()}));
  MINITX_RETURN_IF_ERROR(editor.save_nodes(config.nodes));
  record_move(replica, destination);
  MINITX_ASSIGN_OR_RETURN(const size_t other_count, editor.start_processes({replica}));
  if (other_count > 0)
    fmt::print("next: start the replica, which tells the managers of its move\n");
  return {};
}

}  // namespace minitx::cli
