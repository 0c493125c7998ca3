#include "cli/cluster_options.h"

#include <fmt/core.h>

#include <filesystem>

#include "config/cluster_file.h"
#include "config/files.h"
#include "config/names.h"
#include "config/text.h"
#include "config/units.h"

namespace minitx::cli {
namespace {

template <typename Value>
Value get_option_value(const std::string& option_name, StatusOr<Value> value) {
  if (!value.ok()) throw CLI::ValidationError(option_name, value.status().message());
  return *std::move(value);
}

std::string check_node_size(const std::string& text) {
  const StatusOr<uint64_t> size_bytes = parse_size(text);
  return size_bytes.ok() ? validate_node_size(*size_bytes).message() : "";
}

}  // namespace

void add_directory_option(CLI::App& command, std::string& cluster_file) {
  command.add_option("--dir,--cluster", cluster_file, "The directory of cluster.toml, or the file")
      ->type_name("PATH")
      ->envname("MINITX_CLUSTER")
      ->required();
}

void add_replica_filter_options(CLI::App& command, ProcessFilter& filter) {
  command.add_option("--host", filter.host, "Only this host, spelled as in cluster.toml");
  command.add_option("--node", filter.node_id, "Only the replicas of this node id");
  command.add_option("--replica", filter.replica_index, "Only the replicas with this index");
}

void add_process_filter_options(CLI::App& command, ProcessFilter& filter) {
  add_replica_filter_options(command, filter);
  command.add_option("--manager", filter.manager_index, "Only the manager with this index");
}

CLI::Option* add_node_options(CLI::App& command, PlacementOptions& placement) {
  CLI::Option* nodes = command.add_option("--nodes", placement.node_count, "Number of new nodes")
                           ->check(CLI::Range(1U, kMaxNodeCount));
  command.add_option("--replicas", placement.replica_count, "Replicas per node")
      ->check(CLI::Range(size_t{1}, kMaxReplicaCount))
      ->default_str(placement.replica_count == 0 ? "" : std::to_string(placement.replica_count))
      ->needs(nodes);
  add_size_option(command, "--node-size", placement.node_size_bytes, "Address space of each node")
      ->check(CLI::Validator(check_node_size, ""))
      ->needs(nodes);
  return nodes;
}

void add_host_options(CLI::App& command, PlacementOptions& placement) {
  auto store_hosts = [&placement](const std::vector<std::string>& hosts) {
    for (const std::string& host : hosts) {
      placement.hosts.push_back(get_option_value("--hosts", parse_host(host)));
    }
  };
  auto read_hosts = [&placement](const std::string& path) {
    const std::string text = get_option_value("--hosts-file", read_text_file(path));
    placement.hosts = get_option_value("--hosts-file", parse_host_list(text, path));
  };
  CLI::Option* hosts =
      command.add_option_function<std::vector<std::string>>("--hosts", store_hosts, "Server hosts")
          ->delimiter(',')
          ->type_name("HOST[@ZONE],");
  command.add_option_function<std::string>("--hosts-file", read_hosts, "One HOST [ZONE] per line")
      ->type_name("FILE")
      ->excludes(hosts);
  command.add_option("--data-root", placement.data_root, "Parent of the data directories")
      ->transform([](const std::string& path) {
        const Status status = validate_name("directory", path);
        if (!status.ok()) throw CLI::ValidationError(status.message());
        return std::filesystem::absolute(path);
      })
      ->type_name("DIRECTORY")
      ->capture_default_str();
}

std::string format_count(size_t count, std::string_view noun) {
  return fmt::format("{} {}{}", count, noun, count == 1 ? "" : noun.ends_with('s') ? "es" : "s");
}

}  // namespace minitx::cli
