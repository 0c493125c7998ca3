// Creation of non-blocking TCP sockets with the options that every connection uses.
#pragma once

#include <optional>

#include "base/file_descriptor.h"
#include "minitx/status.h"
#include "minitx/types.h"
#include "runtime/address.h"

namespace minitx {

// A link's socket queues few unsent bytes, so that the link decides their order. Its listener
// shares the port with the other threads of the proxy.
enum class SocketUse : uint8_t { kConnection, kLink };

// Accepted sockets inherit the options.
StatusOr<FileDescriptor> create_listening_socket(const SocketAddress& address,
                                                 SocketUse use = SocketUse::kConnection);

// Starts to connect. Call finish_connect once the socket is writable.
StatusOr<FileDescriptor> create_connecting_socket(const SocketAddress& address,
                                                  SocketUse use = SocketUse::kConnection);
Status finish_connect(int descriptor);

// Returns the shortest round trip of a connected TCP socket, if the kernel has measured one.
std::optional<Duration> find_min_round_trip_time(int descriptor);

// Returns "host:port", or "unknown" if the socket is not a connected TCP socket.
std::string get_peer_address(int descriptor);

}  // namespace minitx
