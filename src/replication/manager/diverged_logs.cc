#include "manager/diverged_logs.h"

#include <algorithm>

#include "control/quorum.h"

namespace minitx {

bool diverges_from_majority(const Report& report, std::span<const Report* const> reports) {
  const size_t diverged_count = std::ranges::count_if(
      reports, [&](const Report* other) { return have_diverged(report.terms, other->terms); });
  return is_majority(diverged_count, reports.size());
}

bool is_history_in_doubt(const Report& report, std::span<const Report* const> reports) {
  for (const Report* left : reports) {
    for (const Report* right : reports) {
      if (have_diverged(left->terms, right->terms) && !diverges_from_majority(*left, reports) &&
          !diverges_from_majority(*right, reports)) {
        return true;
      }
    }
  }
  return diverges_from_majority(report, reports);
}

}  // namespace minitx
