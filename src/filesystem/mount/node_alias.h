// A name in the root directory that gives one helper one lookup of a regular file's node. It
// reaches a node without a path, like a file handle, and needs no privilege.
#pragma once

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <fmt/core.h>

#include <optional>
#include <string>
#include <vector>

#include "mount/kernel.h"

namespace minitx::mount {

struct NodeAlias {
  static std::optional<NodeAlias> parse_name(const std::string& name) {
    if (name.size() <= fs::kMaxNameBytes) return std::nullopt;
    const std::vector<std::string> fields = absl::StrSplit(name, '-', absl::SkipEmpty());
    NodeAlias alias;
    if (fields.size() != 2 || !absl::SimpleAtoi(fields[0], &alias.node_id) ||
        !absl::SimpleAtoi(fields[1], &alias.serial_number)) {
      return std::nullopt;
    }
    return alias;
  }
  // The result is too long for the name of a file.
  std::string format_name() const {
    return fmt::format("{}-{}{}", node_id, serial_number, std::string(fs::kMaxNameBytes, '-'));
  }

  FuseNodeId node_id = 0;
  // Each alias has a higher one than those before it.
  uint64_t serial_number = 0;
};

}  // namespace minitx::mount
