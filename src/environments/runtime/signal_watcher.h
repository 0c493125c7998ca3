// Delivery of signals as events of the loop.
#pragma once

#include <absl/functional/any_invocable.h>

#include <initializer_list>
#include <memory>

#include "runtime/event_loop.h"

namespace minitx {

class SignalWatcher final : private EventLoop::Watcher {
 public:
  using Callback = absl::AnyInvocable<void(int signal_number)>;

  // Blocks `signal_numbers` in the calling thread for good, and calls `callback` for each one that
  // arrives. Call it before starting other threads, so that they inherit the mask; the threads of
  // this module block every signal themselves. `callback` must not destroy the watcher.
  static StatusOr<std::unique_ptr<SignalWatcher>> create(EventLoop& loop,
                                                         std::initializer_list<int> signal_numbers,
                                                         Callback callback);
  ~SignalWatcher() override;

 private:
  SignalWatcher(EventLoop& loop, FileDescriptor descriptor, Callback callback);
  void handle_events(uint32_t events) override;

  EventLoop& loop_;
  FileDescriptor descriptor_;
  Callback callback_;
};

}  // namespace minitx
