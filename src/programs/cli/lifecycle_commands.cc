// minitx up, down and format: act on the processes of this machine.
#include <fmt/format.h>

#include <csignal>
#include <filesystem>

#include "administration/health.h"
#include "cli/cluster_options.h"
#include "cli/commands.h"
#include "config/cluster_file.h"
#include "config/files.h"
#include "config/text.h"
#include "config/units.h"
#include "server/address_space.h"
#include "server/directory_ownership.h"
#include "server/local_addresses.h"
#include "server/local_cluster.h"
#include "server/process_lock.h"
#include "server/server.h"

namespace minitx::cli {
namespace {

struct LifecycleOptions {
  std::string cluster_file;
  ProcessFilter filter;
  PlacementOptions placement;
  bool should_format = false;
  bool should_kill = false;
  Duration timeout = 120s;
};

// The directory of cluster.toml may be read-only, and any user who can read it could lock it.
StatusOr<FileDescriptor> lock_data_root(const ClusterConfig& config) {
  MINITX_ASSIGN_OR_RETURN(const auto processes, select_local_processes(config, {}));
  // As without write permission, the command then runs without the lock.
  if (!check_directory_ownership(config, {&processes.front(), 1}).ok()) return FileDescriptor();
  return acquire_command_lock(get_parent_directory(processes.front().data_directory));
}

Status create_loopback_cluster(const std::string& cluster_file, PlacementOptions placement,
                               PortReservations& ports) {
  placement.data_root = get_parent_directory(cluster_file);
  MINITX_ASSIGN_OR_RETURN(const ClusterConfig config, plan_loopback_cluster(placement, ports));
  const std::vector<ClusterProcess> processes = list_processes(config);
  MINITX_RETURN_IF_ERROR(check_local_address_space(config, processes));
  const FileDescriptor lock = acquire_command_lock(placement.data_root);
  if (std::filesystem::exists(cluster_file)) return {};  // A concurrent command has created it.
  for (const ClusterProcess& process : processes) {
    if (std::filesystem::exists(process.data_directory) &&
        !std::filesystem::is_empty(process.data_directory)) {
      return make_error(StatusCode::kFailedPrecondition,
                        "{} holds data, but {} is missing; restore the file or use another --dir",
                        process.data_directory, cluster_file);
    }
  }
  MINITX_RETURN_IF_ERROR(format_replicas(config, processes).status());
  return save_cluster_config(config, cluster_file);
}

// Repeating the command that created a cluster is fine; asking for another shape is an error.
Status check_existing_shape(const CLI::App& command, const PlacementOptions& placement,
                            const ClusterConfig& config) {
  const NodeConfig& node = config.nodes.front();
  if ((command.count("--nodes") == 0 || placement.node_count == config.nodes.size()) &&
      (command.count("--replicas") == 0 || placement.replica_count == node.replicas.size()) &&
      (command.count("--managers") == 0 || placement.manager_count == config.managers.size()) &&
      (command.count("--node-size") == 0 || placement.node_size_bytes == node.size_bytes)) {
    return {};
  }
  return make_error(StatusCode::kInvalidArgument,
                    "the cluster exists with node_count={} replica_count={} node_size={} "
                    "manager_count={}; omit "
                    "--nodes to start it, or grow it with `minitx add-nodes` and `minitx enlarge`",
                    config.nodes.size(), node.replicas.size(), format_size(node.size_bytes),
                    config.managers.size());
}

Status run_format(const LifecycleOptions& options) {
  MINITX_ASSIGN_OR_RETURN(const ClusterConfig config, load_cluster_config(options.cluster_file));
  MINITX_ASSIGN_OR_RETURN(const auto processes, select_local_processes(config, options.filter));
  MINITX_RETURN_IF_ERROR(check_local_address_space(config, processes));
  MINITX_ASSIGN_OR_RETURN(const size_t count, format_new_replicas(config, processes));
  fmt::print("formatted {}\n", format_count(count, "replica"));
  return {};
}

Status run_up(const CLI::App& command, const LifecycleOptions& options) {
  const bool may_create = options.placement.node_count > 0;
  const std::string cluster_file = resolve_cluster_file(options.cluster_file);
  if (may_create) {
    MINITX_RETURN_IF_ERROR(create_directory(get_parent_directory(cluster_file)));
  } else if (!std::filesystem::exists(cluster_file)) {
    return make_error(StatusCode::kInvalidArgument,
                      "{} does not exist; pass --nodes N to create a cluster", cluster_file);
  }
  PortReservations ports;
  if (!std::filesystem::exists(cluster_file)) {
    MINITX_RETURN_IF_ERROR(create_loopback_cluster(cluster_file, options.placement, ports));
  }
  MINITX_ASSIGN_OR_RETURN(const ClusterConfig config, load_cluster_config(cluster_file));
  MINITX_RETURN_IF_ERROR(check_existing_shape(command, options.placement, config));
  MINITX_ASSIGN_OR_RETURN(const FileDescriptor lock, lock_data_root(config));
  if (options.should_format) MINITX_RETURN_IF_ERROR(run_format(options));
  MINITX_ASSIGN_OR_RETURN(const auto processes, select_local_processes(config, options.filter));
  MINITX_ASSIGN_OR_RETURN(const size_t started_count,
                          start_local_processes(cluster_file, config, processes, options.timeout));

  MINITX_ASSIGN_OR_RETURN(const auto client, AdministrationClient::create(config));
  const ClusterReport report = client->get_health_report();
  fmt::print("started {} of {}\n{}", format_count(started_count, "process"),
             escape_text(cluster_file), format_health(report, assess_health(report), 0));
  return {};
}

// A process is found by its lock file, which a replaced disk no longer has.
Status check_processes_without_lock_file(std::span<const ClusterProcess> processes) {
  for (const ClusterProcess& process : processes) {
    const std::string path = get_lock_path(process);
    if (access(path.c_str(), R_OK) == 0 || !has_listener(process.address)) continue;
    return make_error(
        StatusCode::kFailedPrecondition,
        "a process still answers at the address of {}, but {} is not readable; stop it with kill",
        process.get_name(), path);
  }
  return {};
}

Status check_graceful_stops(std::span<const ClusterProcess> processes) {
  std::vector<std::string> names;
  for (const ClusterProcess& process : processes) {
    if (is_stop_incomplete(process)) names.push_back(process.get_name());
  }
  if (names.empty()) return {};
  return make_error(StatusCode::kUnavailable,
                    "the graceful stop failed for {}, so early results may be rolled back; the "
                    "server's log has the cause",
                    fmt::join(names, ", "));
}

Status run_down(const LifecycleOptions& options) {
  MINITX_ASSIGN_OR_RETURN(const ClusterConfig config, load_cluster_config(options.cluster_file));
  MINITX_ASSIGN_OR_RETURN(const FileDescriptor lock, lock_data_root(config));
  MINITX_ASSIGN_OR_RETURN(const auto processes, select_local_processes(config, options.filter));
  std::vector<ClusterProcess> running_processes = processes;
  std::erase_if(running_processes, [](const auto& process) { return !find_process_id(process); });
  MINITX_ASSIGN_OR_RETURN(
      const size_t count,
      stop_local_processes(config, processes, options.should_kill ? SIGKILL : SIGTERM,
                           options.timeout));
  fmt::print("stopped {}\n", format_count(count, "process"));
  if (!options.should_kill) MINITX_RETURN_IF_ERROR(check_graceful_stops(running_processes));
  return check_processes_without_lock_file(processes);
}

}  // namespace

void register_lifecycle_commands(CLI::App& app) {
  auto options = std::make_shared<LifecycleOptions>();

  CLI::App& up = *app.add_subcommand(
      "up", "Start this machine's processes in the background; with --nodes, create a cluster");
  add_directory_option(up, options->cluster_file);
  CLI::Option* nodes = add_node_options(up, options->placement);
  up.add_option("--managers", options->placement.manager_count, "Managers of the new cluster")
      ->check(CLI::Range(size_t{1}, kMaxManagerCount))
      ->capture_default_str()
      ->needs(nodes);
  add_process_filter_options(up, options->filter);
  up.add_flag("--format", options->should_format, "First run `minitx format`");
  add_duration_option(up, "--timeout", options->timeout, "Limit on the wait until it serves");
  set_action(up, [&up, options] { return run_up(up, *options); });

  CLI::App& down = *app.add_subcommand("down", "Stop this machine's processes gracefully");
  add_directory_option(down, options->cluster_file);
  add_process_filter_options(down, options->filter);
  down.add_flag("--kill", options->should_kill, "Send SIGKILL, which is equivalent to a crash");
  add_duration_option(down, "--timeout", options->timeout, "Send SIGKILL after this long");
  set_action(down, [options] { return run_down(*options); });

  CLI::App& format = *app.add_subcommand(
      "format", "Prepare this machine's data directories for the first start of their nodes");
  add_directory_option(format, options->cluster_file);
  add_replica_filter_options(format, options->filter);
  set_action(format, [options] { return run_format(*options); });
}

}  // namespace minitx::cli
