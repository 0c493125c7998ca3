#include "simulator/history.h"

#include <fmt/format.h>

#include <array>

#include "base/errors.h"

namespace minitx::simulator {
namespace {

constexpr std::array kAccessNames = {"read",     "compare", "write",    "add",
                                     "maximize", "reset",   "allocate", "free"};
constexpr std::array kRegionNames = {"narrow", "wide", "counter", "maximum", "bitmap", "receipt"};

std::string describe_access(const Access& access) {
  const CellRange& range = access.range;
  std::string text = fmt::format(
      "{} node{}.{}[{}+{}]", kAccessNames[static_cast<size_t>(access.kind)], range.node_id,
      kRegionNames[static_cast<size_t>(range.region)], range.first_cell, range.cell_count);
  if (access.operand != 0) text += fmt::format(" {:#x}", access.operand);
  for (const uint32_t value : access.expected_values) text += fmt::format(" {}", value);
  return text;
}

}  // namespace

std::string describe_operation(const Operation& operation) {
  std::vector<std::string> accesses;
  accesses.reserve(operation.accesses.size());
  for (const Access& access : operation.accesses) accesses.push_back(describe_access(access));
  std::string text =
      fmt::format("operation={} session={} ack={} [{}]", operation.id, operation.session_index,
                  operation.options.ack == Acknowledgment::kEarly ? "early" : "durable",
                  fmt::join(accesses, ", "));
  if (!operation.result) return text;
  const TransactionResult& result = *operation.result;
  return text + fmt::format(
                    " => status={} committed={} durable={} attempt_count={} time_us={} "
                    "rolled_back={}",
                    get_status_code_name(result.status.code()), result.committed,
                    operation.is_durable, result.attempt_count, operation.result_time / 1us,
                    operation.notice_time.has_value());
}

Status make_violation(std::string_view check_name, std::string_view details) {
  return make_error(StatusCode::kCorruption, "{}: {}", check_name, details);
}

}  // namespace minitx::simulator
