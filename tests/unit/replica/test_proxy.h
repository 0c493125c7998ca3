// The proxy of a simulated host, with its host journals.
#pragma once

#include "host_journal/journal_set.h"
#include "links/relay.h"
#include "simulated_env/disk.h"

namespace minitx {

struct TestProxy {
  // `host` is that of the servers' addresses. Partitions and power losses use `process_host_name`.
  TestProxy(SimulatedWorld& world, SimulatedDisk& disk, const std::string& host,
            const std::string& process_host_name, ClusterId cluster_id, Duration process_timeout,
            const JournalOptions& journal_options);
  ~TestProxy();

  // Returns the network of a server of this proxy's host.
  std::unique_ptr<Network> create_network(SimulatedProcess& server_process) const;

  const std::string local_address;
  const ClusterId cluster_id;
  SimulatedProcess process;
  JournalSet journals;
  Relay relay;
  std::unique_ptr<Listener> listener;
};

}  // namespace minitx
