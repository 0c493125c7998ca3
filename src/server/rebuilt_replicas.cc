#include "server/rebuilt_replicas.h"

#include <algorithm>
#include <filesystem>
#include <iomanip>
#include <set>
#include <sstream>

#include "base/errors.h"
#include "config/address.h"
#include "config/files.h"
#include "config/rebuild_directory.h"
#include "server/local_addresses.h"

namespace minitx {
namespace {

// Each line has a node id, a replica index, an address and a quoted data directory.
std::string get_list_path(const AgentHost& host) { return host.rebuild_directory + "/replicas"; }

}  // namespace

std::vector<AgentHost> list_agent_hosts(const ClusterConfig& config,
                                        std::span<const ClusterProcess> processes) {
  std::set<std::string> selected_names;
  for (const ClusterProcess& process : processes) {
    selected_names.insert(get_address_host(process.address));
  }
  std::set<std::string> names;
  std::vector<AgentHost> hosts;
  for (const ClusterProcess& process : list_processes(config)) {
    const std::string name = get_address_host(process.address);
    if (process.is_manager() || !names.insert(name).second || !selected_names.contains(name)) {
      continue;
    }
    hosts.push_back({name, config.nodes[*process.node_id].replicas[process.index].zone,
                     get_rebuild_directory(process)});
  }
  if (names.size() == 1) hosts.clear();
  return hosts;
}

std::vector<AgentHost> find_local_agent_hosts(std::span<const ClusterProcess> processes) {
  std::set<std::string> data_roots;
  for (const ClusterProcess& process : processes) {
    data_roots.insert(get_parent_directory(get_rebuild_directory(process)));
  }
  std::vector<AgentHost> hosts;
  for (const std::string& data_root : data_roots) {
    const std::string prefix = make_rebuild_directory(data_root, "");
    std::error_code error;
    for (const auto& entry : std::filesystem::directory_iterator(data_root, error)) {
      const std::string path = entry.path();
      if (!path.starts_with(prefix) || !is_local_host(path.substr(prefix.size()))) continue;
      hosts.push_back({path.substr(prefix.size()), "", path});
    }
  }
  return hosts;
}

StatusOr<std::vector<ClusterProcess>> load_rebuilt_replicas(const AgentHost& host) {
  std::vector<ClusterProcess> replicas;
  const std::string path = get_list_path(host);
  if (std::error_code error; !std::filesystem::exists(path, error)) return replicas;
  MINITX_ASSIGN_OR_RETURN(const std::string text, read_file(path));
  for (std::istringstream input(text); !(input >> std::ws).eof();) {
    ClusterProcess& replica = replicas.emplace_back();
    input >> replica.node_id.emplace() >> replica.index >> replica.address >>
        std::quoted(replica.data_directory);
    if (input && split_address(replica.address).ok() && is_rebuilt(replica)) continue;
    return make_error(StatusCode::kCorruption,
                      "{}:{}: malformed replica; delete the file, which the agent writes again",
                      path, replicas.size());
  }
  return replicas;
}

Status save_rebuilt_replicas(const AgentHost& host, std::span<const ClusterProcess> replicas) {
  std::ostringstream output;
  for (const ClusterProcess& replica : replicas) {
    output << *replica.node_id << ' ' << replica.index << ' ' << replica.address << ' '
           << std::quoted(replica.data_directory) << '\n';
  }
  return replace_file(get_list_path(host), output.str());
}

StatusOr<std::vector<ClusterProcess>> select_host_processes(const ClusterConfig& config,
                                                            const ProcessFilter& filter) {
  const StatusOr<std::vector<ClusterProcess>> listed = select_local_processes(config, filter);
  std::vector<ClusterProcess> processes = listed.ok() ? *listed : std::vector<ClusterProcess>();
  for (const AgentHost& host :
       list_agent_hosts(config, keep_local_processes(list_processes(config)))) {
    MINITX_ASSIGN_OR_RETURN(const auto replicas, load_rebuilt_replicas(host));
    for (const ClusterProcess& replica : replicas) {
      if (filter.matches(replica) &&
          std::ranges::count(processes, replica.address, &ClusterProcess::address) == 0) {
        processes.push_back(replica);
      }
    }
  }
  if (processes.empty()) return listed.status();
  return processes;
}

}  // namespace minitx
