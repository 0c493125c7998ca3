// The state that all parts of a mount share. Only the thread that polls the client uses it.
#pragma once

#include "fs/mount_interface.h"
#include "mount/clock.h"
#include "mount/kernel.h"
#include "mount/mount.h"
#include "mount/node_table.h"
#include "mount/requests.h"

namespace minitx::mount {

struct Context {
  // A system call with a path is a lookup and then further requests, and another mount can free the
  // inode in between. Returns whether `error` says so, and the request must then answer as if the
  // inode still existed without a name.
  static bool is_removal_race(const fs::Error& error) { return error.number == ESTALE; }

  // Gives ENOENT if another mount has freed a directory of `task`.
  template <typename T>
  Task<T> run_in_directory(Task<T> task) const {
    fs::Result<T> result = co_await task.capture();
    if (result.ok()) co_return *std::move(result);
    if (!is_removal_race(result.error())) co_return result.error();
    co_return fs::make_errno(ENOENT, "{}", result.error().message);
  }

  // Runs the task of a request with Request::mark_as_walk, and again if it must keep waiting.
  Task<> run_walk(Request& request, std::function<Task<>()> make_task) {
    constexpr Duration kRetryDelay = std::chrono::milliseconds(100);
    for (bool omits_fences = false;; omits_fences = true) {
      const fs::Result<> result = co_await make_task().capture();
      if (result.ok()) co_return kDone;
      // The loss of any lock of this mount gives EIO.
      if (!is_outage(result.error()) && (result.error().number != EIO || omits_fences))
        co_return result.error();
      while (!requests.must_keep_waiting(request).has_value())
        co_await clock.sleep_for(kRetryDelay / 10);
      if (requests.must_keep_waiting(request) == false) co_return result.error();
      request.omit_fences();
      co_await clock.sleep_for(kRetryDelay);
      // The kernel can forget the node of an abandoned request.
      if (request.has_reply()) co_return kDone;
    }
  }

  // Repeats a task that fails with ETXTBSY for a short time, because a process has exited before
  // the release of its executable reaches its mount.
  Task<fs::Attributes> retry_while_text_busy(
      const std::function<Task<fs::Attributes>()>& make_task) const {
    constexpr Duration kReleaseTimeout = std::chrono::milliseconds(500);
    constexpr Duration kRetryDelay = std::chrono::milliseconds(5);
    const Clock::Time deadline = clock.get_time() + std::min(kReleaseTimeout, options.timeout / 2);
    while (true) {
      const fs::Result<fs::Attributes> result = co_await make_task().capture();
      if (result.ok()) co_return *result;
      if (result.error().number != ETXTBSY || clock.get_time() >= deadline)
        co_return result.error();
      co_await clock.sleep_for(kRetryDelay);
    }
  }

  fs::FileSystem& file_system;
  const MountOptions& options;
  Kernel& kernel;
  Clock& clock;
  NodeTable nodes;
  fs::MountInterface library = fs::MountInterface(file_system);
  RequestTable requests = {kernel, clock};
  // The mount is about to exit, so waits without a timeout must end.
  bool is_stopping = false;
};

}  // namespace minitx::mount
