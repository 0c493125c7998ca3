// A child process that aborts the FUSE connection if the mount's process is killed.
//
// The kernel normally does that when the process closes /dev/fuse. But a notification, which
// FuseKernel sends if no helper call can do its work, can be in an uninterruptible wait for a
// request that the dead process never answers. It would keep /dev/fuse open, and the mount's users
// would hang.
#pragma once

#include <sys/types.h>

#include <optional>
#include <string>

namespace minitx::mount {

class Watchdog {
 public:
  // Call on the main thread, after the mount. Logs a warning and does nothing if the fusectl file
  // system is not accessible.
  Watchdog(const std::string& mount_point, std::optional<dev_t> device_number);
  Watchdog(const Watchdog&) = delete;
  Watchdog& operator=(const Watchdog&) = delete;
  ~Watchdog();

 private:
  pid_t process_id_ = -1;
};

}  // namespace minitx::mount
