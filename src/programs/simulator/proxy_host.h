// The proxy of a simulated machine, which runs the production Relay, and the network of the
// machine's other programs. The rings between them are connections of the simulated network.
#pragma once

#include <memory>
#include <string>

#include "links/relay.h"
#include "simulator/host.h"

namespace minitx::simulator {

class ProxyHost final : public Host {
 public:
  // Unless `has_servers`, it proves only the client credential to other proxies.
  ProxyHost(SimulationState& state, const std::string& machine, bool has_servers);

 private:
  void start_program() override;
  void destroy_program() override;

  std::unique_ptr<JournalSet> journals_;
  std::unique_ptr<Relay> relay_;
  std::vector<std::unique_ptr<Listener>> listeners_;  // By TrafficClass.
};

// Returns the network of `process`, which uses the proxy of `machine` whenever one runs.
std::unique_ptr<Network> create_routed_network(const SimulationState& state,
                                               SimulatedProcess& process,
                                               const std::string& machine,
                                               TrafficClass traffic_class, Credential credential);

// Returns the messages that begin in a data frame of a link, and otherwise the event's message.
std::vector<ByteView> get_carried_messages(const MessageEvent& event);

}  // namespace minitx::simulator
