// `minitx fs mount`: the file-system library behind libfuse3's low-level interface.
#pragma once

#include <string>

#include "base/file_descriptor.h"
#include "minitx/client.h"

namespace minitx::mount {

struct MountOptions {
  std::string mount_point;
  // How long the kernel may use the attributes of files without asking. With 0, each
  // system call sees the changes of other mounts.
  Duration cache_timeout = Duration::zero();
  // A system call that waits this long for a node fails with EIO.
  Duration timeout = std::chrono::seconds(60);
  // Other mounts may release this one's locks and open files after this long without a heartbeat.
  Duration client_timeout = std::chrono::seconds(10);
  bool allows_other_users = false;
  // A descriptor with O_RDONLY allows MAP_SHARED also if its file has a write permission bit. It is
  // off because each such descriptor makes all writers of its file fail with ETXTBSY. Turn it on
  // for files that are not changed while they are open (journal/mount-without-dirty-pages.md).
  bool allows_shared_mappings = false;
  // Above this number of nodes, the kernel is made to forget those that are not in use.
  size_t max_node_count = size_t{1} << 15;
};

// Formats the cluster if it is empty, and serves until the file system is unmounted or the process
// gets SIGINT, SIGTERM or SIGHUP. `client` must have no background thread. `directory` is the
// result of prepare_mount_point.
Status run_mount(Client& client, const FileDescriptor& directory, MountOptions options);

}  // namespace minitx::mount
