// The data directories of the processes that an agent runs, which it recognizes by their names.
#pragma once

#include <fmt/core.h>

#include <filesystem>
#include <optional>
#include <string>

#include "minitx/types.h"

namespace minitx {

inline constexpr std::string_view kAgentDirectoryPrefix = "moved-";

// `node_id` is empty for a manager.
inline std::string make_agent_directory(const std::string& data_root, std::optional<NodeId> node_id,
                                        uint16_t port) {
  return fmt::format("{}/{}{}-{}", data_root, kAgentDirectoryPrefix,
                     node_id ? fmt::format("node-{}", *node_id) : "manager", port);
}

inline bool is_agent_directory(const std::string& directory) {
  return std::filesystem::path(directory).filename().string().starts_with(kAgentDirectoryPrefix);
}

}  // namespace minitx
