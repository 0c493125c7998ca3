// minitx init: writes the cluster.toml and the credentials of a cluster on many hosts.
#include <algorithm>
#include <filesystem>

#include "base/errors.h"
#include "cli/cluster_options.h"
#include "cli/commands.h"
#include "config/address.h"
#include "config/cluster_file.h"
#include "config/cluster_process.h"
#include "config/files.h"
#include "config/names.h"
#include "config/text.h"
#include "etcd/etcd_gateway.h"
#include "runtime/credentials.h"
#include "server/address_space.h"

namespace minitx::cli {
namespace {

struct InitOptions {
  std::string directory;
  PlacementOptions placement{.data_root = "/var/lib/minitx"};
  std::vector<std::string> manager_hosts;
  std::vector<std::string> etcd_endpoints;
  uint16_t base_port = kDefaultBasePort;
  bool uses_tls = false;
  bool is_for_restore = false;
};

void print_next_steps(const ClusterConfig& config, const std::string& cluster_file) {
  fmt::print("wrote {}: {} of {}, {}\n", escape_text(cluster_file),
             format_count(config.nodes.size(), "node"),
             format_count(config.nodes.front().replicas.size(), "replica"),
             format_count(config.managers.size(), "manager"));
  if (!config.credentials_directory.empty()) {
    fmt::print("wrote {0}/{1} for servers and administrators, and {0}/{2} for clients\n",
               escape_text(config.credentials_directory), kClusterCredentialFile,
               kClientCredentialFile);
  }
  fmt::print("next: copy the directory to every host, and run there:\n  minitx {} --cluster {}\n",
             config.restored_node_count > 0 ? "restore --from BACKUP" : "up --format",
             escape_text(cluster_file));
}

Status run_init(InitOptions options) {
  const std::string cluster_file = resolve_cluster_file(options.directory);
  const std::filesystem::path directory = get_parent_directory(cluster_file);
  if (options.placement.hosts.empty()) {
    return {StatusCode::kInvalidArgument, "no host is listed; pass --hosts or --hosts-file"};
  }
  if (std::filesystem::exists(cluster_file)) {
    return make_error(StatusCode::kFailedPrecondition, "{} already exists", cluster_file);
  }
  if (options.manager_hosts.empty()) {
    // Without etcd, two managers would need each other, and so fail more often than one.
    const bool has_several =
        !options.etcd_endpoints.empty() || options.placement.hosts.size() >= kDefaultManagerCount;
    options.manager_hosts =
        choose_manager_hosts(options.placement.hosts, has_several ? kDefaultManagerCount : 1);
  }
  MINITX_ASSIGN_OR_RETURN(ClusterConfig config,
                          plan_cluster(options.placement, options.manager_hosts,
                                       create_sequential_allocator({}, options.base_port)));
  MINITX_RETURN_IF_ERROR(check_local_address_space(config, list_processes(config)));
  if (options.is_for_restore) config.restored_node_count = config.nodes.size();
  config.etcd_endpoints = options.etcd_endpoints;
  for (const std::string& endpoint : config.etcd_endpoints) {
    MINITX_RETURN_IF_ERROR(validate_name("etcd endpoint", endpoint));
  }
  if (!config.etcd_endpoints.empty()) {
    MINITX_RETURN_IF_ERROR(EtcdGateway::create(config.etcd_endpoints, "").status());
  }
  for (const ClusterProcess& process : list_processes(config)) {
    options.uses_tls |= !is_loopback_host(get_address_host(process.address));
  }
  if (options.uses_tls) config.credentials_directory = directory / "credentials";
  MINITX_RETURN_IF_ERROR(validate_cluster_config(config, cluster_file));
  MINITX_RETURN_IF_ERROR(create_directory(directory.string()));
  if (options.uses_tls) MINITX_RETURN_IF_ERROR(generate_credentials(config.credentials_directory));
  MINITX_RETURN_IF_ERROR(save_cluster_config(config, cluster_file));
  print_next_steps(config, cluster_file);
  return {};
}

}  // namespace

void register_init_command(CLI::App& app) {
  auto options = std::make_shared<InitOptions>();
  CLI::App& command =
      *app.add_subcommand("init", "Write cluster.toml and credentials for a list of hosts");
  command.add_option("--dir", options->directory, "Output directory")->required();
  add_node_options(command, options->placement)->required();
  add_host_options(command, options->placement);
  command
      .add_option("--manager-hosts", options->manager_hosts,
                  "Default: three hosts in different zones; the first host if there are fewer")
      ->delimiter(',');
  command.add_option("--etcd", options->etcd_endpoints, "etcd endpoints for the managers' state")
      ->delimiter(',');
  command.add_option("--base-port", options->base_port, "First port on each host")
      ->check(CLI::Range(1, 65535))
      ->capture_default_str();
  command.add_flag("--tls", options->uses_tls, "Use TLS even if every host is a loopback address");
  command.add_flag("--for-restore", options->is_for_restore,
                   "`minitx restore` fills the nodes, and `minitx format` refuses them");
  set_action(command, [options] { return run_init(*options); });
}

}  // namespace minitx::cli
