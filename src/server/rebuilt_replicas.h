// The replicas that the managers have rebuilt on the hosts of this machine. cluster.toml need not
// list them, so each host's agent keeps their list in the file "replicas" of its rebuild directory.
#pragma once

#include <span>
#include <string>
#include <vector>

#include "server/process_filter.h"
#include "server/process_lock.h"

namespace minitx {

struct AgentHost {
  std::string name;
  std::string zone;
  std::string rebuild_directory;

  ProcessLockOwner get_agent() const {
    return {"the agent of " + name, rebuild_directory + "/agent"};
  }
};

// Returns the hosts that have one of `processes` and a replica in `config`. Returns none if all
// replicas are on one host, as those of `minitx up --nodes` are.
std::vector<AgentHost> list_agent_hosts(const ClusterConfig& config,
                                        std::span<const ClusterProcess> processes);

// Returns the hosts of this machine that have a rebuild directory beside one of `processes`. A host
// keeps it, and its agent, when its replicas have moved.
std::vector<AgentHost> find_local_agent_hosts(std::span<const ClusterProcess> processes);

// Returns no replicas if the file is missing.
StatusOr<std::vector<ClusterProcess>> load_rebuilt_replicas(const AgentHost& host);
Status save_rebuilt_replicas(const AgentHost& host, std::span<const ClusterProcess> replicas);

// Like select_local_processes, and includes the rebuilt replicas.
StatusOr<std::vector<ClusterProcess>> select_host_processes(const ClusterConfig& config,
                                                            const ProcessFilter& filter);

}  // namespace minitx
