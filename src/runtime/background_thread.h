// Starts the threads that the library owns.
#pragma once

#include <absl/cleanup/cleanup.h>

#include <csignal>
#include <system_error>
#include <thread>
#include <utility>

#include "base/errors.h"

namespace minitx {

// The thread blocks every signal, so the application's signals go to its own threads. `name` has at
// most 15 characters.
template <typename Function>
StatusOr<std::thread> start_background_thread(const char* name, Function function) {
  sigset_t all_signals;
  sigset_t previous_signals;
  sigfillset(&all_signals);
  pthread_sigmask(SIG_SETMASK, &all_signals, &previous_signals);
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
