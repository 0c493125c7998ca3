#include "server/tombstone.h"

#include <unistd.h>

#include "base/errors.h"
#include "config/files.h"

namespace minitx {
namespace {

std::string get_tombstone_path(const ClusterProcess& process) {
  return fmt::format("{}.tombstone-{:016x}", process.data_directory, process.cluster_id);
}

}  // namespace

Status write_tombstone(const ClusterProcess& process) {
  const std::string path = get_tombstone_path(process);
  MINITX_RETURN_IF_ERROR(create_directory(get_parent_directory(path), DirectoryOwner::kParent));
  // An empty file needs no block of a possibly full disk.
  return replace_file(path, "");
}

Status check_no_tombstone(const ClusterProcess& process) {
  const std::string path = get_tombstone_path(process);
  if (access(path.c_str(), F_OK) != 0) {
    return errno == ENOENT ? Status() : make_system_error("check", path);
  }
  return make_error(StatusCode::kInvalidArgument,
                    "{} does not start, because its cluster was salvaged into a new one: "
                    "tombstone={}",
                    process.get_name(), path);
}

}  // namespace minitx
