// Makes fork and exit safe while other threads use clients.
//
// A client calls OpenSSL only under its mutex. fork waits for the mutex of every client, so the
// child inherits none of OpenSSL's locks in a locked state. The child closes its copies of the
// clients' descriptors, which would otherwise hide the parent's death from the servers.
#pragma once

#include <cstdint>
#include <mutex>

#include "runtime/event_loop.h"

namespace minitx {

class ForkGuard {
 public:
  // `mutex` protects `loop`. The caller of the constructor or destructor holds no client's mutex.
  ForkGuard(std::mutex& mutex, EventLoop& loop);
  ForkGuard(const ForkGuard&) = delete;
  ForkGuard& operator=(const ForkGuard&) = delete;
  ~ForkGuard();

  // Returns whether this process is a descendant of the one that created the guard, or
  // is_process_exiting().
  bool is_inherited() const;
  // Returns whether OpenSSL has shut down, after which no client works.
  static bool is_process_exiting();

  // OpenSSL takes a global lock when a thread that has used it exits. After this call, the calling
  // thread's exit does not overlap a fork.
  static void guard_thread_exit();

 private:
  struct Registry;

  std::mutex& mutex_;
  EventLoop& loop_;
  const uint64_t fork_count_;
};

}  // namespace minitx
