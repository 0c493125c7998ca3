// What the kernel tells a proxy of a process on its host.
#pragma once

#include <absl/functional/any_invocable.h>

#include <cstdint>

namespace minitx {

// Of the thread that runs the event loop.
enum class ProcessState : uint8_t {
  kBlocked,   // It sleeps or is stopped, or its state is not readable.
  kRunnable,  // It runs, or waits for a CPU.
  kExiting,
};

using ProcessStateReader = absl::AnyInvocable<ProcessState()>;

}  // namespace minitx
