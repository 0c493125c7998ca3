// Workloads and fault mixes that are aimed at one part of the protocol. Half of all seeds use one.
#pragma once

#include <map>
#include <string>

#include "simulator/scenario.h"

namespace minitx::simulator {

// Overrides some parameters of a random scenario.
using Profile = void (*)(Scenario& scenario, Random& random);

// The values of --profile.
const std::map<std::string, Profile>& get_profiles();
// Returns nullptr for no profile.
Profile draw_profile(Random& random);

// Routes the connections of `scenario` through proxies, and adds their faults.
void add_proxies(Scenario& scenario, Random& random);

}  // namespace minitx::simulator
