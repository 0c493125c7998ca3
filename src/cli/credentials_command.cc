// minitx credentials: creates, lists and rotates the credentials of a cluster.
#include <absl/cleanup/cleanup.h>
#include <fmt/format.h>

#include <filesystem>

#include "administration/administration_client.h"
#include "cli/commands.h"
#include "config/cluster_file.h"
#include "config/files.h"
#include "config/text.h"
#include "runtime/credentials.h"

namespace minitx::cli {
namespace {

constexpr size_t kMaxNamedServerCount = 5;

struct CredentialsOptions {
  std::string cluster_file;
  bool is_forced = false;
};

StatusOr<ClusterConfig> load_tls_config(const CredentialsOptions& options) {
  MINITX_ASSIGN_OR_RETURN(ClusterConfig config, load_cluster_config(options.cluster_file));
  if (!config.credentials_directory.empty()) return config;
  return Status(StatusCode::kInvalidArgument,
                "the cluster has no credentials_directory; to use credentials, stop it, add "
                "`credentials_directory = \"credentials\"` after cluster_id in cluster.toml, and "
                "run `minitx credentials create`");
}

Status write_files(const ClusterConfig& config, std::span<const Credentials> generations) {
  MINITX_RETURN_IF_ERROR(save_credentials(config.credentials_directory, generations));
  fmt::print("wrote {}, {} and {} in {}\n", kClusterCredentialFile, kClientCredentialFile,
             kReadOnlyCredentialFile, escape_text(config.credentials_directory));
  return {};
}

Status run_create(const CredentialsOptions& options) {
  MINITX_ASSIGN_OR_RETURN(const ClusterConfig config, load_tls_config(options));
  const std::string& directory = config.credentials_directory;
  if (!std::filesystem::exists(get_credential_path(directory, Credential::kCluster))) {
    MINITX_RETURN_IF_ERROR(generate_credentials(directory));
  }
  MINITX_ASSIGN_OR_RETURN(const auto set, load_credentials(directory, Credential::kCluster));
  return write_files(config, set);
}

Status run_list(const CredentialsOptions& options) {
  MINITX_ASSIGN_OR_RETURN(const ClusterConfig config, load_tls_config(options));
  size_t file_count = 0;
  for (const auto credential : {Credential::kCluster, Credential::kClient, Credential::kReadOnly}) {
    const std::string path = get_credential_path(config.credentials_directory, credential);
    if (access(path.c_str(), R_OK) != 0) continue;
    MINITX_ASSIGN_OR_RETURN(const auto set,
                            load_credentials(config.credentials_directory, credential));
    fmt::print("{}:", escape_text(path));
    for (const Credentials& generation : set) fmt::print(" {}", generation.generation_id);
    fmt::print("\n");
    ++file_count;
  }
  if (file_count > 0) return {};
  return make_error(StatusCode::kNotFound, "no readable credential file: directory={}",
                    config.credentials_directory);
}

Status run_add(const CredentialsOptions& options) {
  MINITX_ASSIGN_OR_RETURN(const ClusterConfig config, load_tls_config(options));
  MINITX_ASSIGN_OR_RETURN(auto set,
                          load_credentials(config.credentials_directory, Credential::kCluster));
  if (set.size() == kMaxGenerationCount) {
    return make_error(StatusCode::kFailedPrecondition,
                      "a rotation is in progress: generation_count={}; finish it with `minitx "
                      "credentials retire`",
                      set.size());
  }
  set.push_back(generate_generation());
  MINITX_RETURN_IF_ERROR(write_files(config, set));
  fmt::print(
      "added generation {}\nnext: copy each file to every host that has it, then run `minitx "
      "credentials retire`\n",
      set.back().generation_id);
  return {};
}

// Returns the managers and replicas of `config` that do not answer.
StatusOr<std::vector<std::string>> list_silent_servers(const ClusterConfig& config) {
  MINITX_ASSIGN_OR_RETURN(const auto client, AdministrationClient::create(config));
  std::vector<std::string> addresses;
  for (const ManagerStatus& manager : client->poll_managers().managers) {
    if (manager.role == ManagerRole::kDown) addresses.push_back(manager.address);
  }
  std::vector<std::pair<NodeId, std::string>> targets;
  const std::vector<NodeConfig>& nodes = client->get_config().nodes;
  for (NodeId node_id = 0; node_id < nodes.size(); ++node_id) {
    for (const auto& replica : nodes[node_id].replicas)
      targets.emplace_back(node_id, replica.address);
  }
  const std::vector<ReplicaStatus> replicas = client->poll_replicas(targets);
  for (size_t index = 0; index < targets.size(); ++index) {
    if (replicas[index].role == ReplicaRole::kDown) addresses.push_back(targets[index].second);
  }
  return addresses;
}

// Fails unless every server accepts a process that has only `generation`.
Status check_servers(ClusterConfig config, const Credentials& generation) {
  config.credentials_directory += fmt::format("/check.{}.tmp", getpid());
  const absl::Cleanup remove_directory = [&] {
    std::error_code ignored;
    std::filesystem::remove_all(config.credentials_directory, ignored);
  };
  MINITX_RETURN_IF_ERROR(save_credentials(config.credentials_directory, {&generation, 1}));
  MINITX_ASSIGN_OR_RETURN(std::vector<std::string> addresses, list_silent_servers(config));
  const size_t server_count = addresses.size();
  if (server_count == 0) return {};
  addresses.resize(std::min(server_count, kMaxNamedServerCount));
  return make_error(StatusCode::kFailedPrecondition,
                    "servers are down or lack generation {}: server_count={} addresses={}; copy {} "
                    "to their hosts and repeat after a second, or pass --force",
                    generation.generation_id, server_count, fmt::join(addresses, ","),
                    kClusterCredentialFile);
}

Status run_retire(const CredentialsOptions& options) {
  MINITX_ASSIGN_OR_RETURN(const ClusterConfig config, load_tls_config(options));
  MINITX_ASSIGN_OR_RETURN(const auto set,
                          load_credentials(config.credentials_directory, Credential::kCluster));
  if (set.size() == 1) {
    return make_error(StatusCode::kFailedPrecondition,
                      "generation {} is the only one; run `minitx credentials add` first",
                      set[0].generation_id);
  }
  if (!options.is_forced) MINITX_RETURN_IF_ERROR(check_servers(config, set.back()));
  MINITX_RETURN_IF_ERROR(write_files(config, {&set.back(), 1}));
  fmt::print("retired generation {}\nnext: copy each file to every host that has it\n",
             set[0].generation_id);
  return {};
}

}  // namespace

void register_credentials_command(CLI::App& app) {
  auto options = std::make_shared<CredentialsOptions>();
  CLI::App& parent = *app.add_subcommand("credentials", "Create, list and rotate the credentials");
  parent.require_subcommand(1);
  const auto add_command = [&](const char* name, const char* help, auto action) -> CLI::App& {
    CLI::App& command = *parent.add_subcommand(name, help);
    add_cluster_option(command, options->cluster_file);
    set_action(command, [options, action] { return action(*options); });
    return command;
  };
  add_command("create", "Write the client files from cluster.pem, or all three if there are none",
              run_create);
  add_command("list", "Show the generations in this host's files, oldest first", run_list);
  add_command("add", "Start a rotation: add a new generation to the files", run_add);
  add_command("retire", "Finish a rotation: remove the old generation from the files", run_retire)
      .add_flag("--force", options->is_forced, "Even if servers do not accept the new generation");
}

}  // namespace minitx::cli
