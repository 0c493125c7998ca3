// What the proxies know of the liveness of a server. See Network::monitor_server.
#pragma once

#include <absl/functional/any_invocable.h>

#include <cstdint>

namespace minitx {

// A hint for failure detection. No value affects safety.
enum class ServerState : uint8_t {
  kUnknown,  // The proxies have no route to the server, or have not answered yet.
  kAlive,    // The server answers its proxy, or is runnable.
  kSilent,   // The server is blocked or stopped, or its host does not answer.
  kExiting,  // The server runs no further instruction, but its sockets may still be open.
};

// The destructor ends the callbacks.
class ServerMonitor {
 public:
  // Runs after each change of the state, which is kUnknown at first. Must not destroy the monitor.
  using Callback = absl::AnyInvocable<void(ServerState)>;

  virtual ~ServerMonitor() = default;
};

}  // namespace minitx
