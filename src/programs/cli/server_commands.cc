// minitx manager, node and proxy: run one process in the foreground.
#include <spdlog/spdlog.h>

#include "base/errors.h"
#include "cli/commands.h"
#include "cli/logging.h"
#include "config/cluster_file.h"
#include "proxy/proxy.h"
#include "server/host_journals.h"
#include "server/process_filter.h"
#include "server/server.h"
#include "server/tombstone.h"

namespace minitx::cli {
namespace {

struct ServerOptions {
  std::string cluster_file;
  ProcessFilter filter;
  std::string log_level = "info";
  std::string log_file;
  size_t thread_count = get_default_proxy_thread_count();
};

using ServerAction = Status (*)(const ServerOptions& options, const ClusterConfig& config);

Status run_selected_server(const ServerOptions& options, const ClusterConfig& config) {
  MINITX_ASSIGN_OR_RETURN(auto processes, select_processes(config, options.filter));
  const bool is_manager = !options.filter.node_id.has_value();
  std::erase_if(processes, [&](const auto& process) { return process.is_manager() != is_manager; });
  if (processes.size() > 1) processes = keep_local_processes(processes);
  if (processes.size() != 1) {
    // At boot the machine may not have its address yet. systemd retries unless the exit code is 2.
    return make_error(processes.empty() ? StatusCode::kUnavailable : StatusCode::kInvalidArgument,
                      "{} matching processes have an address of this machine; select one with {}",
                      processes.size(), is_manager ? "--manager INDEX" : "--replica INDEX");
  }
  MINITX_RETURN_IF_ERROR(check_no_cluster_tombstone(options.cluster_file, processes.front()));
  return run_server(config, processes.front());
}

CLI::App& add_server_command(CLI::App& app, const std::string& name, const std::string& description,
                             const std::shared_ptr<ServerOptions>& options,
                             ServerAction action = run_selected_server) {
  CLI::App& command = *app.add_subcommand(name, description);
  add_cluster_option(command, options->cluster_file);
  command.add_option("--log-level", options->log_level, "Least severe level to log")
      ->check(CLI::IsMember({"debug", "info", "warning", "error"}))
      ->envname("MINITX_LOG_LEVEL")
      ->capture_default_str();
  command
      .add_option("--log-file", options->log_file,
                  "Log to this file and rotate it; default: stderr")
      ->type_name("FILE");
  set_action(command, [options, action]() -> Status {
    MINITX_RETURN_IF_ERROR(options->log_file.empty() ? log_to_stderr_in_background()
                                                     : log_to_file(options->log_file));
    spdlog::set_level(spdlog::level::from_str(options->log_level));
    MINITX_ASSIGN_OR_RETURN(const ClusterConfig config, load_cluster_config(options->cluster_file));
    return action(*options, config);
  });
  return command;
}

}  // namespace

void register_server_commands(CLI::App& app) {
  auto options = std::make_shared<ServerOptions>();

  CLI::App& manager =
      add_server_command(app, "manager", "Run a manager in the foreground", options);
  manager.add_option("--manager", options->filter.manager_index,
                     "Index in cluster.toml; default: the manager of this machine");

  CLI::App& node = add_server_command(app, "node", "Run a replica in the foreground", options);
  node.add_option("--node", options->filter.node_id, "Node id")->required();
  node.add_option("--replica", options->filter.replica_index,
                  "Index in cluster.toml; default: the node's replica on this machine");

  CLI::App& proxy = add_server_command(
      app, "proxy", "Run the proxy of this machine's connections in the foreground", options,
      [](const ServerOptions& values, const ClusterConfig& config) {
        return run_proxy(config, values.thread_count, make_host_journal_creator(config));
      });
  proxy.add_option("--threads", options->thread_count, "Default: one per 4 cores, up to 8")
      ->check(CLI::Range(size_t{1}, kMaxProxyThreadCount));
}

}  // namespace minitx::cli
