// The output of a benchmark. docs/benchmarks.md describes the fields.
#pragma once

#include <nlohmann/json.hpp>
#include <span>
#include <string>

#include "bench/measurements.h"

namespace minitx::bench {

// A latency quantile that falls on a failed operation, as JSON has no infinity.
inline constexpr double kInfiniteLatency = 1e308;

// Includes the measurements, so that reports can be merged.
nlohmann::ordered_json build_json_report(const Measurements& measurements);
std::string format_text_report(const Measurements& measurements);

// Merges the JSON reports that the hosts of one run wrote.
StatusOr<Measurements> merge_report_files(std::span<const std::string> paths);

}  // namespace minitx::bench
