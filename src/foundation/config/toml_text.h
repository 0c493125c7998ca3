// The pieces of TOML text that cluster.toml is written from.
#pragma once

#include <filesystem>
#include <string>

#include "config/cluster_config.h"

namespace minitx {

std::string quote_string(const std::string& text);
// A path inside `directory` becomes relative.
std::string get_stored_path(const std::string& path, const std::filesystem::path& directory);
std::string quote_path(const std::string& path, const std::filesystem::path& directory);
// Returns an array with one inline table per line.
std::string format_processes(const std::vector<ReplicaConfig>& processes,
                             const std::filesystem::path& directory);
std::string format_managers(const std::vector<ManagerConfig>& managers,
                            const std::filesystem::path& directory);
// Returns an array on one line.
std::string format_strings(const std::vector<std::string>& strings);
// Returns a blank line and a [[nodes]] table.
std::string format_node_table(size_t node_id, const NodeConfig& node,
                              const std::filesystem::path& directory);

// Returns the managers as processes without a zone.
std::vector<ReplicaConfig> convert_managers(const std::vector<ManagerConfig>& managers);

}  // namespace minitx
