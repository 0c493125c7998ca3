// Chooses the moment of a fault: right after a message or a disk operation of a random type. Types
// are drawn uniformly, so rare protocol steps are interrupted as often as common ones.
#pragma once

#include <set>
#include <string>
#include <vector>

#include "simulator/host.h"

namespace minitx::simulator {

class FaultTrigger {
 public:
  // Observes the network and the disks of `hosts`. Must live as long as the world runs.
  FaultTrigger(SimulationState& state, const std::vector<Host*>& hosts);

  // Runs the world until the trigger fires, for about `timeout` at most.
  void wait_for_event(Duration timeout);

  // Usually returns a candidate that took part in the event, if there is one; otherwise nullptr.
  template <typename HostType>
  HostType* find_involved_host(const std::vector<HostType*>& candidates) {
    if (host_names_.empty() || state_.random.draw_chance(0.2)) return nullptr;
    if (state_.random.draw_chance(0.5)) std::swap(host_names_[0], host_names_[1]);
    for (const std::string& name : host_names_) {
      for (HostType* host : candidates) {
        if (host->get_name() == name) return host;
      }
    }
    return nullptr;
  }

 private:
  // A message type, or a hash of a kind of file and operation.
  using EventType = uint32_t;

  void observe_event(EventType type, const std::string& host, const std::string& other_host);

  SimulationState& state_;
  std::set<EventType> seen_types_;
  EventType awaited_type_ = 0;
  uint32_t awaited_event_count_ = 0;
  // Two names, or none if the last wait ended without an event.
  std::vector<std::string> host_names_;
};

}  // namespace minitx::simulator
