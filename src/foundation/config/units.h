// Sizes and durations as people write them, in cluster.toml and on the command line.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

#include "minitx/status.h"
#include "minitx/types.h"

namespace minitx {

// Accepts "4096", "64MiB", "1.5 GiB" and "10GB", in any letter case. KiB and K are powers of 1,024;
// KB is a power of 1,000. Rounds to whole bytes.
StatusOr<uint64_t> parse_size(std::string_view text);
// Like parse_size, but returns nothing where that would round or fail.
std::optional<uint64_t> parse_exact_size(std::string_view text);
// Returns the shortest exact form that parse_size accepts, such as "64MiB".
std::string format_size(uint64_t size_bytes);
// Rounds to three digits for display, such as "1.21 GiB".
std::string format_approximate_size(double size_bytes);

// Accepts "0", "250us", "1.5s" and "1h 30m". Rejects negative and infinite durations.
StatusOr<Duration> parse_duration(std::string_view text);
// Returns an exact form that parse_duration accepts.
std::string format_duration(Duration duration);

}  // namespace minitx
