#include "base/safety_rules.h"

namespace minitx {

// Weak, so that simulated_env/rule_switch.cc replaces it in the programs that disable a rule.
[[gnu::weak]] bool is_rule_enabled(SafetyRule /*rule*/) { return true; }

}  // namespace minitx
