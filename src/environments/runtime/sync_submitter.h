// Starts syncs through Linux AIO. A kernel work queue runs them, so they continue while the process
// is stopped, unlike the workers of an io_uring. See journal/bugs/LX1.md.
#pragma once

#include <linux/aio_abi.h>

#include <mutex>
#include <string>

#include "minitx/status.h"

namespace minitx {

// Thread-safe. Every method can block.
class SyncSubmitter {
 public:
  // Waits for the submitted syncs.
  ~SyncSubmitter();

  // Returns once the kernel has queued an fdatasync of `descriptor`, or has finished it where AIO
  // is unavailable. Can report the failure of an earlier sync. `path` is for error messages.
  Status submit_sync(int descriptor, const std::string& path);

 private:
  // Each occupies a kernel thread.
  static constexpr long kMaxSyncCount = 32;

  Status reap_syncs(const std::string& path);

  std::mutex mutex_;
  // Created on first use, since all contexts of a machine share fs.aio-max-nr.
  aio_context_t context_ = 0;
  long sync_count_ = 0;
  bool has_logged_warning_ = false;
};

}  // namespace minitx
