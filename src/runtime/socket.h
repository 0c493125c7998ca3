// Creation of non-blocking TCP sockets with the options that every connection uses.
#pragma once

#include "minitx/status.h"
#include "runtime/address.h"
#include "runtime/file_descriptor.h"

namespace minitx {

// Accepted sockets inherit the options.
StatusOr<FileDescriptor> create_listening_socket(const SocketAddress& address);

// Starts to connect. Call finish_connect once the socket is writable.
StatusOr<FileDescriptor> create_connecting_socket(const SocketAddress& address);
Status finish_connect(int descriptor);

// Returns "host:port", or "unknown" if the socket is not a connected TCP socket.
std::string get_peer_address(int descriptor);

}  // namespace minitx
