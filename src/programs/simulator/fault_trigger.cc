#include "simulator/fault_trigger.h"

#include <xxhash.h>

#include "protocol/handshake.h"
#include "simulator/proxy_host.h"

namespace minitx::simulator {

FaultTrigger::FaultTrigger(SimulationState& state, const std::vector<Host*>& hosts)
    : state_(state) {
  state.world.get_network().add_observer([this](const MessageEvent& event) {
    if (event.is_delivery) return;
    for (const ByteView message : get_carried_messages(event)) {
      observe_event(get_message_type(message), event.source_host, event.destination_host);
    }
  });
  for (Host* host : hosts) {
    host->get_disk().set_observer([this, host](const std::string& file_name, bool is_synced) {
      // Numbered files of one kind have one type.
      const size_t length = std::min(file_name.find_first_of("0123456789"), file_name.size());
      observe_event(XXH32(file_name.data(), length, is_synced), host->get_name(), host->get_name());
    });
  }
}

void FaultTrigger::wait_for_event(Duration timeout) {
  Random& random = state_.random;
  const Duration round_trip = 2 * state_.scenario.network.delay.max;
  host_names_.clear();
  if (seen_types_.empty() || random.draw_chance(0.3)) {
    return state_.world.run_for(random.draw_duration({0ns, 8 * round_trip}));
  }
  const std::vector<uint32_t>& preferred_types = state_.scenario.trigger_message_types;
  awaited_type_ = preferred_types.empty() || random.draw_chance(0.2)
                      ? random.draw_element(seen_types_)
                      : random.draw_element(preferred_types);
  awaited_event_count_ = random.draw_choice({1, 1, 2, 5, 12});
  state_.world.run_until([&] { return awaited_event_count_ == 0; }, timeout + 16 * round_trip);
  awaited_event_count_ = 0;
  if (random.draw_chance(0.6)) state_.world.run_for(random.draw_duration({0ns, round_trip}));
}

void FaultTrigger::observe_event(EventType type, const std::string& host,
                                 const std::string& other_host) {
  seen_types_.insert(type);
  if (type == awaited_type_ && awaited_event_count_ > 0 && --awaited_event_count_ == 0) {
    host_names_ = {host, other_host};
  }
}

}  // namespace minitx::simulator
