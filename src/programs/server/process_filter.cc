#include "server/process_filter.h"

#include <map>

#include "base/errors.h"
#include "config/address.h"
#include "server/local_addresses.h"

namespace minitx {
namespace {

bool is_match(const ClusterProcess& process, const ProcessFilter& filter) {
  return (!filter.host || filter.host == get_address_host(process.address)) &&
         (!filter.node_id || filter.node_id == process.node_id) &&
         (!filter.replica_index ||
          (!process.is_manager() && filter.replica_index == process.index)) &&
         (!filter.manager_index || (process.is_manager() && filter.manager_index == process.index));
}

std::string describe_filter(const ProcessFilter& filter) {
  std::string text;
  if (filter.host) text += fmt::format(" with host={}", *filter.host);
  if (filter.node_id) text += fmt::format(" with node_id={}", *filter.node_id);
  if (filter.replica_index) text += fmt::format(" with replica_index={}", *filter.replica_index);
  if (filter.manager_index) text += fmt::format(" with manager_index={}", *filter.manager_index);
  return text;
}

}  // namespace

StatusOr<std::vector<ClusterProcess>> select_processes(const ClusterConfig& config,
                                                       const ProcessFilter& filter) {
  std::vector<ClusterProcess> processes = list_processes(config);
  std::erase_if(processes, [&](const auto& process) { return !is_match(process, filter); });
  if (!processes.empty()) return processes;
  return make_error(StatusCode::kInvalidArgument,
                    "the cluster has no process{}: node_count={} manager_count={}",
                    describe_filter(filter), config.nodes.size(), config.managers.size());
}

StatusOr<std::vector<ClusterProcess>> select_local_processes(const ClusterConfig& config,
                                                             const ProcessFilter& filter) {
  MINITX_ASSIGN_OR_RETURN(const auto processes, select_processes(config, filter));
  std::vector<ClusterProcess> local_processes = keep_local_processes(processes);
  if (!local_processes.empty()) return local_processes;
  return make_error(StatusCode::kFailedPrecondition,
                    "no process{} has an address of this machine; the first is {}",
                    describe_filter(filter), processes.front().get_name());
}

std::vector<ClusterProcess> keep_local_processes(std::vector<ClusterProcess> processes) {
  std::map<std::string, bool> is_local_by_host;
  std::erase_if(processes, [&](const ClusterProcess& process) {
    const auto [entry, is_new] = is_local_by_host.try_emplace(get_address_host(process.address));
    if (is_new) entry->second = is_local_host(entry->first);
    return !entry->second;
  });
  return processes;
}

}  // namespace minitx
