// Reads and writes cluster.toml; docs/configuration.md describes the format.
#pragma once

#include <string>
#include <string_view>

#include "config/cluster_config.h"
#include "minitx/status.h"

namespace minitx {

inline constexpr int kClusterFileVersion = 1;
inline constexpr std::string_view kClusterFileName = "cluster.toml";
// The size of a node is a multiple of this.
inline constexpr uint64_t kNodeSizeAlignment = 4096;

// `path` is the file, or the directory that contains cluster.toml. Every path in the result is
// absolute. Fails with kNotFound, or with kInvalidArgument and the line of the error.
StatusOr<ClusterConfig> load_cluster_config(const std::string& path);

// Replaces the file atomically and durably. Paths inside the file's directory become relative.
// Fails, and writes nothing, if load_cluster_config would reject the result.
Status save_cluster_config(const ClusterConfig& config, const std::string& path);
// Like save_cluster_config, but writes only the managers and nodes of `config` into the existing
// file, and keeps its comments and layout.
Status update_cluster_file(const ClusterConfig& config, const std::string& path);
// Like update_cluster_file, but keeps the file's managers, which another command may have changed.
Status update_cluster_nodes(ClusterConfig config, const std::string& path);

// Returns the absolute path of the file that load_cluster_config(path) reads. A `path` that does
// not exist is a directory unless it ends in ".toml".
std::string resolve_cluster_file(const std::string& path);

// `path` locates errors and anchors relative paths.
StatusOr<ClusterConfig> parse_cluster_config(std::string_view text, const std::string& path);
std::string format_cluster_config(const ClusterConfig& config, const std::string& path);
// Returns what update_cluster_file writes over `text`.
StatusOr<std::string> edit_cluster_text(std::string_view text, const ClusterConfig& config,
                                        const std::string& path);

// Fails unless a file at `path` can store `config` unchanged.
Status validate_cluster_config(const ClusterConfig& config, const std::string& path);
Status validate_node_size(uint64_t size_bytes);

}  // namespace minitx
