#include "simulated_env/rule_switch.h"

namespace minitx {
namespace {

SafetyRule disabled_safety_rule = SafetyRule::kNone;

}  // namespace

bool is_rule_enabled(SafetyRule rule) { return rule != disabled_safety_rule; }

void set_disabled_safety_rule(SafetyRule rule) { disabled_safety_rule = rule; }

}  // namespace minitx
