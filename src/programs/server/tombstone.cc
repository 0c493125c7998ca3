#include "server/tombstone.h"

#include <unistd.h>

#include "base/errors.h"
#include "config/cluster_file.h"
#include "config/files.h"

namespace minitx {
namespace {

std::string get_tombstone_path(const ClusterProcess& process) {
  return fmt::format("{}.tombstone-{:016x}", process.data_directory, process.cluster_id);
}

std::string get_cluster_tombstone_path(const std::string& cluster_file, ClusterId cluster_id) {
  return fmt::format("{}.tombstone-{:016x}", resolve_cluster_file(cluster_file), cluster_id);
}

Status check_missing_tombstone(const std::string& path, const ClusterProcess& process) {
  if (access(path.c_str(), F_OK) != 0) {
    return errno == ENOENT ? Status() : make_system_error("check", path);
  }
  return make_error(StatusCode::kInvalidArgument,
                    "{} does not start, because its cluster was salvaged into a new one: "
                    "tombstone={}",
                    process.get_name(), path);
}

}  // namespace

Status write_tombstone(const ClusterProcess& process) {
  const std::string path = get_tombstone_path(process);
  MINITX_RETURN_IF_ERROR(create_directory(get_parent_directory(path), DirectoryOwner::kParent));
  // An empty file needs no block of a possibly full disk.
  return replace_file(path, "");
}

Status write_cluster_tombstone(const std::string& cluster_file, ClusterId cluster_id) {
  return replace_file(get_cluster_tombstone_path(cluster_file, cluster_id), "");
}

Status check_no_tombstone(const ClusterProcess& process) {
  return check_missing_tombstone(get_tombstone_path(process), process);
}

Status check_no_cluster_tombstone(const std::string& cluster_file, const ClusterProcess& process) {
  return check_missing_tombstone(get_cluster_tombstone_path(cluster_file, process.cluster_id),
                                 process);
}

}  // namespace minitx
