// For input from a trusted source, which may stop a process but must cause no memory error.
#pragma once

#include <absl/functional/function_ref.h>

namespace minitx {

// Runs `function`, and returns early if a MINITX_CHECK fails. Its objects are then leaked, since
// their invariants no longer hold.
void run_until_check_failure(absl::FunctionRef<void()> function);

}  // namespace minitx
