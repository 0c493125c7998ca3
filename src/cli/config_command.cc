// minitx config: validates cluster.toml.
#include <fmt/core.h>

#include "cli/commands.h"
#include "config/cluster_file.h"

namespace minitx::cli {

void register_config_command(CLI::App& app) {
  auto cluster_file = std::make_shared<std::string>();
  CLI::App& command =
      *app.add_subcommand("config", "Validate cluster.toml and print it normalized");
  add_cluster_option(command, *cluster_file);
  set_action(command, [cluster_file] {
    const StatusOr<ClusterConfig> config = load_cluster_config(*cluster_file);
    if (config.ok()) {
      fmt::print("{}", format_cluster_config(*config, resolve_cluster_file(*cluster_file)));
    }
    return config.status();
  });
}

}  // namespace minitx::cli
