#include "base/safety_rules.h"

namespace minitx {

// Weak, so that simulator/rule_switch.cc replaces it in the programs that link the simulator.
[[gnu::weak]] bool is_rule_enabled(SafetyRule /*rule*/) { return true; }

}  // namespace minitx
