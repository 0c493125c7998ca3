// minitx config: validates, updates and lists cluster.toml.
#include "administration/administration_client.h"
#include "cli/commands.h"
#include "config/address.h"
#include "config/cluster_file.h"
#include "config/text.h"
#include "server/process_filter.h"

namespace minitx::cli {
namespace {

struct ConfigOptions {
  std::string cluster_file;
  bool should_update = false;
  bool prints_units = false;
};

Status fetch_membership(const ClusterConfig& config, const std::string& cluster_file) {
  MINITX_ASSIGN_OR_RETURN(const auto client, AdministrationClient::create(config));
  MINITX_ASSIGN_OR_RETURN(const ManagerState state, client->get_manager_state());
  const bool is_current = encode(config.nodes) == encode(client->get_config().nodes);
  if (!is_current) MINITX_RETURN_IF_ERROR(update_cluster_nodes(client->get_config(), cluster_file));
  fmt::print("{} {} membership version {}\n", escape_text(cluster_file),
             is_current ? "already has" : "now has", state.membership.version);
  return {};
}

Status print_unit_names(const ClusterConfig& config) {
  MINITX_ASSIGN_OR_RETURN(const auto processes, select_local_processes(config, {}));
  std::string names;
  const ClusterProcess* previous = nullptr;
  for (const ClusterProcess& process : processes) {
    if (previous != nullptr && previous->node_id == process.node_id) {
      return make_error(StatusCode::kInvalidArgument,
                        "{} and {} are both on this machine, but would share one unit; start them "
                        "with `minitx up`",
                        previous->get_name(), process.get_name());
    }
    names += process.is_manager() ? "minitx-manager.service\n"
                                  : fmt::format("minitx-node@{}.service\n", *process.node_id);
    previous = &process;
  }
  return write_output(names);
}

// The parser accepts such a file, so that its clients and `add-nodes --cancel` keep working.
Status check_proxy_port(const ClusterConfig& config) {
  for (const ClusterProcess& process : list_processes(config)) {
    const uint16_t port = split_address(process.address)->port;
    if (!config.settings.use_proxy || port != config.settings.proxy_port) continue;
    return make_error(StatusCode::kInvalidArgument,
                      "proxy_port={} is the port of {}; choose one that no server has", port,
                      process.get_name());
  }
  return {};
}

Status run_config(const ConfigOptions& options) {
  const std::string cluster_file = resolve_cluster_file(options.cluster_file);
  MINITX_ASSIGN_OR_RETURN(const ClusterConfig config, load_cluster_config(cluster_file));
  if (options.should_update) return fetch_membership(config, cluster_file);
  if (options.prints_units) return print_unit_names(config);
  MINITX_RETURN_IF_ERROR(check_proxy_port(config));
  fmt::print("{}", format_cluster_config(config, cluster_file));
  return {};
}

}  // namespace

void register_config_command(CLI::App& app) {
  auto options = std::make_shared<ConfigOptions>();
  CLI::App& command =
      *app.add_subcommand("config", "Validate cluster.toml and print it normalized");
  add_cluster_option(command, options->cluster_file);
  CLI::Option* update = command.add_flag("--update", options->should_update,
                                         "Replace the file's nodes with the manager's membership");
  command.add_flag("--units", options->prints_units, "List the systemd units of this machine")
      ->excludes(update);
  set_action(command, [options] { return run_config(*options); });
}

}  // namespace minitx::cli
