// Starts the threads that the library owns.
#pragma once

#include <absl/cleanup/cleanup.h>

#include <csignal>
#include <system_error>
#include <thread>
#include <utility>

#include "base/errors.h"

namespace minitx {

// The thread blocks asynchronous signals, so they go to the threads of the application. `name` has
// at most 15 characters.
template <typename Function>
StatusOr<std::thread> start_background_thread(const char* name, Function function) {
  sigset_t blocked_signals;
  sigset_t previous_signals;
  sigfillset(&blocked_signals);
  // A fault with its signal blocked would end the process without the handler of the application.
  for (const int number : {SIGSEGV, SIGBUS, SIGFPE, SIGILL}) sigdelset(&blocked_signals, number);
  pthread_sigmask(SIG_SETMASK, &blocked_signals, &previous_signals);
  const absl::Cleanup restore_mask = [&] {
    pthread_sigmask(SIG_SETMASK, &previous_signals, nullptr);
  };
  try {
    return std::thread([name, function = std::move(function)]() mutable {
      pthread_setname_np(pthread_self(), name);
      function();
    });
  } catch (const std::system_error& error) {
    return make_error(StatusCode::kResourceExhausted, "cannot start a thread: name={}: {}", name,
                      error.what());
  }
}

}  // namespace minitx
