// Requests to the kernel over a netlink socket.
#pragma once

#include <absl/functional/function_ref.h>

#include <cstring>
#include <optional>

#include "base/file_descriptor.h"
#include "minitx/types.h"

namespace minitx {

class NetlinkSocket {
 public:
  explicit NetlinkSocket(int protocol);

  // Passes the payload of each reply to `handle_reply`; none after an error. Never blocks.
  template <typename Request>
  void send_request(uint16_t type, uint16_t flags, const Request& request,
                    absl::FunctionRef<void(ByteView)> handle_reply,
                    size_t request_bytes = sizeof(Request)) const {
    exchange_messages(type, flags, {reinterpret_cast<const char*>(&request), request_bytes},
                      handle_reply);
  }

 private:
  void exchange_messages(uint16_t type, uint16_t flags, ByteView request,
                         absl::FunctionRef<void(ByteView)> handle_reply) const;

  FileDescriptor descriptor_;
};

// Returns the structure at the start of `bytes`, unless they are too few.
template <typename Structure>
std::optional<Structure> read_structure(ByteView bytes) {
  if (bytes.size() < sizeof(Structure)) return std::nullopt;
  Structure structure;
  std::memcpy(&structure, bytes.data(), sizeof(structure));
  return structure;
}

// Returns the value of the attribute; empty if `attributes` lacks it.
ByteView find_netlink_attribute(ByteView attributes, uint16_t type);

}  // namespace minitx
