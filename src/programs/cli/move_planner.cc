#include "cli/move_planner.h"

#include <algorithm>
#include <filesystem>

#include "base/errors.h"
#include "config/address.h"
#include "config/files.h"
#include "config/text.h"

namespace minitx::cli {
namespace {

// Returns the other managers, or the other replicas of the same node.
std::vector<ClusterProcess> list_siblings(const ClusterConfig& config,
                                          const ClusterProcess& process) {
  std::vector<ClusterProcess> siblings = list_processes(config);
  std::erase_if(siblings, [&](const ClusterProcess& other) {
    return other.node_id != process.node_id || other.index == process.index;
  });
  return siblings;
}

std::string get_default_directory(const ClusterProcess& process, const std::string& new_address) {
  const std::string prefix =
      process.is_manager() ? "manager" : fmt::format("node-{}", *process.node_id);
  return fmt::format("{}/{}-{}-{}", get_parent_directory(process.data_directory), prefix,
                     process.index, split_address(new_address)->port);
}

}  // namespace

StatusOr<Host> MovePlanner::choose_host(const ClusterConfig& config,
                                        const ClusterProcess& process) {
  const std::vector<ClusterProcess> siblings = list_siblings(config, process);
  for (size_t attempt = 0; attempt < hosts_.size(); ++attempt) {
    const Host& host = hosts_[next_host_index_++ % hosts_.size()];
    const bool has_sibling = std::any_of(siblings.begin(), siblings.end(), [&](const auto& other) {
      return get_address_host(other.address) == host.name;
    });
    if (!has_sibling || is_loopback_host(host.name)) return host;
  }
  return make_error(
      StatusCode::kInvalidArgument, "every host of --with already holds another {}",
      process.is_manager() ? "manager" : fmt::format("replica of node {}", *process.node_id));
}

StatusOr<ReplicaConfig> MovePlanner::plan_move(const ClusterConfig& config,
                                               const ClusterProcess& process,
                                               const AddressAllocator& allocate_address,
                                               const std::string& data_directory) {
  MINITX_ASSIGN_OR_RETURN(const Host host, choose_host(config, process));
  MINITX_ASSIGN_OR_RETURN(const std::string address, allocate_address(host.name));
  if (!data_directory.empty()) {
    return ReplicaConfig{address, normalize_data_directory(data_directory), host.zone};
  }
  return ReplicaConfig{address, get_default_directory(process, address), host.zone};
}

std::string normalize_data_directory(const std::string& path) {
  const std::filesystem::path absolute_path = make_absolute_path(path);
  return absolute_path.has_filename() ? absolute_path : absolute_path.parent_path();
}

void record_move(ClusterProcess& process, const ReplicaConfig& destination) {
  fmt::print("replaced {} with {} in {}\n", process.get_name(), destination.address,
             escape_text(destination.data_directory));
  process.address = destination.address;
  process.data_directory = destination.data_directory;
}

}  // namespace minitx::cli
