// Lets a long copy fail at its start instead of when the disk is full.
#pragma once

#include <span>
#include <string>

#include "minitx/status.h"

namespace minitx {

// The files of `directory`, which need not exist, will be replaced by files of `size_bytes`.
struct SpaceDemand {
  std::string directory;
  uint64_t size_bytes = 0;
};

// Returns 0 if `directory` does not exist.
uint64_t sum_file_sizes(const std::string& directory);
// Fails with kResourceExhausted if the demands on some file system exceed its free space.
Status check_free_space(std::span<const SpaceDemand> demands);

}  // namespace minitx
