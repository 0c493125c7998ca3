// Passes descriptors over Unix sockets. No call blocks.
#pragma once

#include <optional>

#include "base/file_descriptor.h"

namespace minitx {

// Returns false on an error, which is then in errno.
bool send_descriptor(int socket, int descriptor);
// `flags` are those of recvmsg. Returns std::nullopt if nothing has arrived. The result is not open
// on an error.
std::optional<FileDescriptor> receive_descriptor(int socket, int flags = 0);

}  // namespace minitx
