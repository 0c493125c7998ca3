// Disables one safety rule. Only test programs link this, so the product has no such switch.
#pragma once

#include "base/safety_rules.h"

namespace minitx {

// Applies to the whole process, and replaces the previous choice. Not thread-safe.
void set_disabled_safety_rule(SafetyRule rule);

}  // namespace minitx
