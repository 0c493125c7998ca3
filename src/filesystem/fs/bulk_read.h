// Pipelined reads of many ranges.
#pragma once

#include <span>
#include <vector>

#include "fs/channel.h"

namespace minitx::fs {

struct Range {
  Address address = 0;
  size_t length = 0;
};

// Returns the bytes of each range. Each minitransaction reads one node, so the result is not a
// snapshot.
Task<std::vector<Bytes>> read_ranges(Channel& channel, std::span<const Range> ranges);
// Sends one minitransaction at a time, so that the task can be destroyed while it waits.
Task<std::vector<Bytes>> read_ranges_sequentially(Channel& channel, std::span<const Range> ranges);
// Returns the header of each group.
Task<std::vector<Bytes>> read_group_headers(Channel& channel, std::span<const Address> groups);

}  // namespace minitx::fs
