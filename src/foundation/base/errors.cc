#include "base/errors.h"

#include <spdlog/spdlog.h>

#include <array>
#include <cstdlib>

namespace minitx {

std::string_view get_status_code_name(StatusCode code) {
  static constexpr auto kNames = std::to_array<std::string_view>(
      {"ok", "invalid_argument", "aborted", "outcome_unknown", "rollback", "timeout", "unavailable",
       "not_found", "permission_denied", "resource_exhausted", "io_error", "corruption",
       "failed_precondition", "data_loss"});
  const auto index = static_cast<size_t>(code);
  return index < kNames.size() ? kNames[index] : "unknown";
}

void fail_check(const char* file, int line, const char* condition, const std::string& message) {
  spdlog::critical("invariant violated at {}:{}: {}: {}", file, line, condition, message);
  spdlog::default_logger()->flush();
  std::abort();
}

}  // namespace minitx
