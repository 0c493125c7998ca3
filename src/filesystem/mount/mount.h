// `minitx fs mount`: the file-system library behind libfuse3's low-level interface.
#pragma once

#include <string>

#include "minitx/client.h"

namespace minitx::mount {

struct MountOptions {
  std::string mount_point;
  // How long the kernel may use names and attributes without asking. With 0, each system call sees
  // the changes of other mounts.
  Duration cache_timeout = Duration::zero();
  // A system call that waits this long for a node fails with EIO.
  Duration timeout = std::chrono::seconds(60);
  // Other mounts may release this one's locks and open files after this long without a heartbeat.
  Duration client_timeout = std::chrono::seconds(10);
  bool allows_other_users = false;
  // Reads through the kernel's page cache, which is revalidated before each read call. That saves
  // the transfer when an open file is read again. It is off because first reads are slower
  // (journal/mount-coherence.md). Kernels before 6.6 always use it.
  bool uses_page_cache = false;
};

// Formats the cluster if it is empty, and serves until the file system is unmounted or the process
// gets SIGINT, SIGTERM or SIGHUP. `client` must have no background thread.
Status run_mount(Client& client, MountOptions options);

}  // namespace minitx::mount
