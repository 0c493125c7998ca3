#include "server/directory_ownership.h"

#include <unistd.h>

#include <algorithm>
#include <filesystem>

#include "base/errors.h"
#include "config/files.h"

namespace minitx {
namespace {

// Returns the innermost existing directory above `path`, or an empty path if it is not trustworthy.
std::filesystem::path find_existing_ancestor(const std::filesystem::path& path) {
  // The user could change the target of these after the check. Root follows none of its links.
  if (std::ranges::count(path, "..") != 0 ||
      path.lexically_normal().native().starts_with("/proc/")) {
    return {};
  }
  std::error_code error;
  std::filesystem::path ancestor = path.parent_path();
  while (ancestor.has_relative_path() && !std::filesystem::exists(ancestor, error)) {
    ancestor = ancestor.parent_path();
  }
  return ancestor;
}

}  // namespace

Status check_directory_ownership(const ClusterConfig& config,
                                 std::span<const ClusterProcess> processes) {
  if (geteuid() != 0 || config.owner_id == 0) return {};
  for (const ClusterProcess& process : processes) {
    const std::filesystem::path ancestor = find_existing_ancestor(process.data_directory);
    if (!ancestor.empty() && find_file_owner(ancestor) == config.owner_id) {
      require_directory_owner(ancestor, config.owner_id);
      continue;
    }
    return make_error(
        StatusCode::kFailedPrecondition,
        "root writes only in directories of the owner of cluster.toml: "
        "data_directory={} user_id={}; give that user the parent directory, or give root the file",
        process.data_directory, config.owner_id);
  }
  return {};
}

}  // namespace minitx
