// minitx status: the health of a cluster.
#include <nlohmann/json.hpp>

#include "administration/health.h"
#include "cli/commands.h"
#include "config/text.h"

namespace minitx::cli {
namespace {

using Json = nlohmann::ordered_json;

constexpr size_t kDefaultProblemCount = 20;

struct StatusOptions {
  std::string cluster_file;
  bool prints_json = false;
  bool prints_all = false;
  bool requires_health = false;
};

Json describe_replica(const ReplicaConfig& config, const ReplicaStatus& replica) {
  const bool is_down = replica.role == ReplicaRole::kDown;
  Json statistics = Json::object();
  for (const Statistic& statistic : replica.statistics)
    statistics[statistic.name] = statistic.value;
  return {{"role", get_role_name(replica.role)},
          {"address", config.address},
          {"pid", is_down ? Json() : Json(replica.pid)},
          {"data_directory", config.data_directory},
          {"zone", config.zone},
          {"problem", replica.problem},
          {"excluded", replica.is_excluded},
          {"last_lsn", replica.last_lsn},
          {"synced_lsn", replica.synced_lsn},
          {"persisted_lsn", replica.persisted_lsn},
          {"checkpoint_lsn", replica.checkpoint_lsn},
          {"copied_bytes", replica.copied_bytes},
          {"copy_total_bytes", replica.copy_total_bytes},
          {"statistics", statistics}};
}

Json describe_node(NodeId node_id, const NodeStatus& node) {
  const ReplicaStatus* primary = find_primary(node);
  Json replicas = Json::array();
  for (size_t index = 0; index < node.replicas.size(); ++index) {
    replicas.push_back(describe_replica(node.config.replicas[index], node.replicas[index]));
  }
  return {{"node_id", node_id},
          {"available", node.is_available},
          {"lock_count", primary == nullptr ? 0 : primary->lock_count},
          {"size_bytes", node.config.size_bytes},
          {"ballot", node.ballot},
          {"wait_reason", node.wait_reason},
          {"wait_kind", get_wait_kind_name(node.wait_kind)},
          {"needs_operator", node.needs_operator},
          {"resume_addresses", node.resume_addresses},
          {"replicas", replicas}};
}

Json describe_cluster(const ClusterConfig& config, const ClusterReport& report,
                      const ClusterHealth& health) {
  Json cluster = {{"cluster_id", fmt::format("{:016x}", config.cluster_id)},
                  {"healthy", health.problems.empty()},
                  {"failure_epoch", report.status.failure_epoch},
                  {"problems", Json::array()}};
  for (const Problem& problem : health.problems) {
    cluster["problems"].push_back(
        {{"subject", problem.subject}, {"cause", problem.cause}, {"next_step", problem.next_step}});
  }
  for (size_t index = 0; index < report.managers.size(); ++index) {
    const ManagerStatus& manager = report.managers[index];
    const bool is_leader = manager.role == ManagerRole::kLeader;
    cluster["managers"].push_back({{"role", get_role_name(manager.role)},
                                   {"address", manager.address},
                                   {"pid", is_leader ? Json(report.status.manager_pid) : Json()},
                                   {"data_directory", config.managers[index].data_directory}});
  }
  for (NodeId node_id = 0; node_id < report.status.nodes.size(); ++node_id) {
    cluster["nodes"].push_back(describe_node(node_id, report.status.nodes[node_id]));
  }
  return cluster;
}

void print_replica_table(const ClusterStatus& status) {
  constexpr auto kRowFormat = "{:>5} {:>7} {:<10} {:<24} {:>8} {:>7} {:>7}  {}\n";
  fmt::print("\n");
  fmt::print(kRowFormat, "NODE", "REPLICA", "ROLE", "ADDRESS", "PID", "BALLOT", "LOCKS",
             "DATA DIRECTORY");
  for (NodeId node_id = 0; node_id < status.nodes.size(); ++node_id) {
    const NodeStatus& node = status.nodes[node_id];
    for (size_t index = 0; index < node.replicas.size(); ++index) {
      const ReplicaStatus& replica = node.replicas[index];
      const ReplicaConfig& config = node.config.replicas[index];
      fmt::print(kRowFormat, node_id, index, get_role_name(replica.role), config.address,
                 replica.role == ReplicaRole::kDown ? "-" : std::to_string(replica.pid),
                 replica.ballot, replica.lock_count, escape_text(config.data_directory));
    }
  }
}

Status run_status(const StatusOptions& options) {
  MINITX_ASSIGN_OR_RETURN(const auto client, AdministrationClient::create(options.cluster_file));
  const ClusterReport report = client->get_health_report();
  const ClusterHealth health = assess_health(report);
  if (options.prints_json) {
    fmt::print("{}\n", describe_cluster(client->get_config(), report, health)
                           .dump(2, ' ', false, Json::error_handler_t::replace));
  } else {
    fmt::print("{}",
               format_health(report, health, options.prints_all ? SIZE_MAX : kDefaultProblemCount));
    if (options.prints_all) print_replica_table(report.status);
  }
  if (health.running_replica_count + health.running_manager_count == 0) {
    return {StatusCode::kUnavailable, "no process of the cluster answers"};
  }
  if (options.requires_health && !health.problems.empty()) exit_with_code(ExitCode::kFailure);
  return {};
}

}  // namespace

void register_status_command(CLI::App& app) {
  auto options = std::make_shared<StatusOptions>();
  CLI::App& command = *app.add_subcommand("status", "Show a summary, then what is unhealthy");
  add_cluster_option(command, options->cluster_file);
  command.add_flag("--json", options->prints_json, "Print everything as JSON");
  command.add_flag("--all", options->prints_all, "List every problem and every replica");
  command.add_flag("--check", options->requires_health,
                   "Exit with 1 unless the cluster is healthy");
  set_action(command, [options] { return run_status(*options); });
}

}  // namespace minitx::cli
