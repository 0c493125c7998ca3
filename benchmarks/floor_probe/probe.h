// The floor of a dense cluster: the round trips, wake-ups and syncs of replicated updates, with no
// protocol and no TLS.
//
// Each replica and each client is a process, which reaches the relay threads of its host through
// shared-memory rings. Two hosts share one connection, and the replicas of a host share one log.
#pragma once

#include <string>
#include <vector>

#include "bench/workload.h"

namespace minitx::floor_probe {

using bench::Clock;
using namespace std::chrono_literals;

// Equal on all hosts of a run. The primary of node n is on server n % servers.size(), and its
// followers are on the next servers.
struct ClusterOptions {
  std::vector<std::string> servers;
  // For replication. The next `relay_count` ports are for clients.
  uint16_t port = 7000;
  uint32_t node_count = 200;
  uint32_t replica_count = 3;
  // Relay threads for the links between clients and servers. A server has one more for replication.
  uint32_t relay_count = 2;
  // A link sends at most once in this interval.
  Duration send_interval = 1ms;
  // Parent of a server's log. Without one, updates are replicated and not synced.
  std::string directory;

  uint16_t update_bytes = 200;  // Of a request, and of its record.
  uint16_t read_bytes = 64;     // Of a request, and of its reply.
  double reads_per_update = 0;
  std::vector<double> node_mix = {70, 24, 6};  // Weights of updates on 1, 2, ... nodes.
  double zipf_exponent = 0.8;
  uint32_t directories_per_node = 16;
};

[[noreturn]] void run_server(const ClusterOptions& options, uint32_t server_index,
                             Duration lifetime);
// Prints the report of `minitx bench`, and exits.
[[noreturn]] void run_clients(const ClusterOptions& options, const bench::BenchOptions& load,
                              bool prints_json);

}  // namespace minitx::floor_probe
