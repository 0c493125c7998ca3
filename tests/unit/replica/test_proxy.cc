#include "unit/replica/test_proxy.h"

#include "links/routed_network.h"

namespace minitx {

TestProxy::TestProxy(SimulatedWorld& world, SimulatedDisk& disk, const std::string& host,
                     const std::string& process_host_name, ClusterId cluster_id,
                     Duration process_timeout, const JournalOptions& journal_options)
    : local_address(host + ":0"),
      cluster_id(cluster_id),
      process(world, process_host_name),
      journals(process, host, disk.create_shared_file_factory(process), journal_options),
      relay(process, process, [](ByteView) { return Credential::kCluster; },
            {.cluster_id = cluster_id,
             .port = 100,
             .process_timeout = process_timeout,
             .delegates = &journals}),
      listener(*process.listen(local_address, [this](std::unique_ptr<Connection> connection) {
        relay.add_process(std::move(connection), TrafficClass::kServer);
      })) {}

TestProxy::~TestProxy() {
  if (process.is_alive()) process.kill();
}

std::unique_ptr<Network> TestProxy::create_network(SimulatedProcess& server_process) const {
  return std::make_unique<RoutedNetwork>(
      server_process, std::shared_ptr<Network>(&server_process, [](Network*) {}),
      [&server_process, address = local_address] {
        std::vector<std::unique_ptr<Connection>> connections;
        connections.push_back(server_process.connect(address, get_idle_handler()));
        return connections;
      },
      RoutingOptions{.cluster_id = cluster_id,
                     .credential = Credential::kCluster,
                     .traffic_class = TrafficClass::kServer});
}

}  // namespace minitx
