#include "simulator/proxy_host.h"

#include <fmt/format.h>

#include "links/routed_network.h"

namespace minitx::simulator {
namespace {

constexpr uint16_t kProxyPort = 7;
constexpr std::string_view kNameSuffix = "-proxy";

std::string get_local_address(const std::string& machine, TrafficClass traffic_class) {
  return fmt::format("{}{}:{}", machine, kNameSuffix, static_cast<int>(traffic_class));
}

}  // namespace

ProxyHost::ProxyHost(SimulationState& state, const std::string& machine, bool has_servers)
    : Host(state, machine + std::string(kNameSuffix)) {
  assign_machine(machine);
  if (!has_servers) state.world.get_network().assign_client_credential(get_name());
}

void ProxyHost::start_program() {
  const ProxyScenario& scenario = *state_.scenario.proxies;
  journals_ = std::make_unique<JournalSet>(get_process(), get_name(),
                                           get_disk().create_shared_file_factory(get_process()),
                                           scenario.journal);
  relay_ = std::make_unique<Relay>(
      get_process(), get_process(), [](ByteView token) { return decode<Credential>(token); },
      RelayOptions{.cluster_id = state_.config.cluster_id,
                   .port = kProxyPort,
                   .min_local_client_count = scenario.min_local_client_count,
                   .timeouts = scenario.timeouts,
                   .process_timeout = state_.scenario.replica.primary_timeout,
                   .delegates = journals_.get()});
  for (const TrafficClass traffic_class : {TrafficClass::kClient, TrafficClass::kServer}) {
    listeners_.push_back(*get_process().listen(
        get_local_address(get_machine(), traffic_class), [this, traffic_class](auto connection) {
          relay_->add_process(std::move(connection), traffic_class);
        }));
  }
}

void ProxyHost::destroy_program() {
  listeners_.clear();
  relay_.reset();
  journals_.reset();
}

std::unique_ptr<Network> create_routed_network(const SimulationState& state,
                                               SimulatedProcess& process,
                                               const std::string& machine,
                                               TrafficClass traffic_class, Credential credential) {
  const ProxyScenario& scenario = *state.scenario.proxies;
  return std::make_unique<RoutedNetwork>(
      process, std::shared_ptr<Network>(&process, [](Network*) {}),
      [&process, address = get_local_address(machine, traffic_class)] {
        std::vector<std::unique_ptr<Connection>> connections;
        connections.push_back(process.connect(address, get_idle_handler()));
        return connections;
      },
      RoutingOptions{.cluster_id = state.config.cluster_id,
                     .token = encode(credential),
                     .credential = credential,
                     .traffic_class = traffic_class,
                     .timeouts = scenario.timeouts,
                     .search_interval = scenario.search_interval});
}

std::vector<ByteView> get_carried_messages(const MessageEvent& event) {
  if (!event.source_host.ends_with(kNameSuffix) && !event.destination_host.ends_with(kNameSuffix)) {
    return {event.data};
  }
  std::vector<ByteView> messages;
  Decoder decoder(event.data);
  LinkFrameHeader header;
  if (!decoder.read(header) || header.type != FrameType::kData) return messages;
  for (ByteView message; decoder.read(message) && !message.empty();) messages.push_back(message);
  return messages;
}

}  // namespace minitx::simulator
