#include "config/units.h"

#include <absl/strings/ascii.h>
#include <absl/strings/match.h>
#include <absl/strings/numbers.h>
#include <absl/strings/str_replace.h>
#include <absl/time/time.h>

#include <algorithm>
#include <array>
#include <cmath>

#include "base/errors.h"

namespace minitx {
namespace {

struct SizeUnit {
  const char* name;
  uint64_t multiplier;
};

constexpr auto kBinaryUnits = std::to_array<SizeUnit>({{"PiB", 1ULL << 50},
                                                       {"TiB", 1ULL << 40},
                                                       {"GiB", 1ULL << 30},
                                                       {"MiB", 1ULL << 20},
                                                       {"KiB", 1ULL << 10},
                                                       {"B", 1}});
constexpr auto kDecimalUnits = std::to_array<SizeUnit>({{"PB", 1'000'000'000'000'000},
                                                        {"TB", 1'000'000'000'000},
                                                        {"GB", 1'000'000'000},
                                                        {"MB", 1'000'000},
                                                        {"KB", 1'000}});
// A double represents every integer up to this one.
constexpr double kMaxSizeBytes = 0x1p53;

// Returns 0 if `suffix` is not a unit.
uint64_t get_multiplier(const std::string& suffix) {
  if (suffix.empty()) return 1;
  for (const SizeUnit& unit : kBinaryUnits) {
    if (absl::StartsWithIgnoreCase(unit.name, suffix)) return unit.multiplier;
  }
  for (const SizeUnit& unit : kDecimalUnits) {
    if (absl::EqualsIgnoreCase(unit.name, suffix)) return unit.multiplier;
  }
  return 0;
}

std::optional<double> parse_fractional_size(std::string_view text) {
  std::string size(text);
  absl::StripAsciiWhitespace(&size);
  const size_t number_length = std::min(size.find_first_not_of("0123456789."), size.size());
  std::string suffix = size.substr(number_length);
  absl::StripAsciiWhitespace(&suffix);
  const uint64_t multiplier = get_multiplier(suffix);
  double number = 0;
  if (multiplier == 0 || !absl::SimpleAtod(size.substr(0, number_length), &number)) return {};
  const double size_bytes = number * static_cast<double>(multiplier);
  if (size_bytes >= kMaxSizeBytes || (multiplier == 1 && number != std::floor(number))) return {};
  return size_bytes;
}

}  // namespace

std::optional<uint64_t> parse_exact_size(std::string_view text) {
  // Covers the binary representation of a decimal fraction, as in 1.1KB.
  constexpr double kTolerance = 0.001;
  const std::optional<double> size_bytes = parse_fractional_size(text);
  if (!size_bytes || std::abs(*size_bytes - std::round(*size_bytes)) > kTolerance) return {};
  return std::llround(*size_bytes);
}

StatusOr<uint64_t> parse_size(std::string_view text) {
  if (const std::optional<double> size_bytes = parse_fractional_size(text)) {
    return static_cast<uint64_t>(std::llround(*size_bytes));
  }
  return make_error(StatusCode::kInvalidArgument,
                    "invalid size \"{}\": expected a number and a unit, such as 4096, 64MiB or "
                    "1.5GiB",
                    text);
}

std::string format_size(uint64_t size_bytes) {
  for (const SizeUnit& unit : kBinaryUnits) {
    if (size_bytes >= unit.multiplier && size_bytes % unit.multiplier == 0) {
      return fmt::format("{}{}", size_bytes / unit.multiplier, unit.name);
    }
  }
  return "0B";
}

std::string format_approximate_size(double size_bytes) {
  for (const SizeUnit& unit : kBinaryUnits) {
    const double scaled = size_bytes / static_cast<double>(unit.multiplier);
    if (scaled >= 100) return fmt::format("{:.0f} {}", scaled, unit.name);
    if (scaled >= 1) return fmt::format("{:.3g} {}", scaled, unit.name);
  }
  return "0 B";
}

StatusOr<Duration> parse_duration(std::string_view text) {
  const std::string compact = absl::StrReplaceAll(absl::AsciiStrToLower(std::string(text)),
                                                  {{" ", ""}, {"min", "m"}, {"sec", "s"}});
  absl::Duration duration;
  if (!absl::ParseDuration(compact, &duration) || duration < absl::ZeroDuration() ||
      duration > absl::Hours(24 * 365 * 100)) {
    return make_error(StatusCode::kInvalidArgument,
                      "invalid duration \"{}\": expected a non-negative number and a unit (ns, us, "
                      "ms, s, m, h), such as 250ms or 10s",
                      text);
  }
  return Duration(absl::ToChronoNanoseconds(duration));
}

std::string format_duration(Duration duration) {
  return absl::FormatDuration(absl::FromChrono(duration));
}

}  // namespace minitx
