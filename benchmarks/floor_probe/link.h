// The TCP connection between two hosts.
#pragma once

#include <absl/functional/function_ref.h>

#include "base/file_descriptor.h"
#include "floor_probe/ring.h"

namespace minitx::floor_probe {

class Link {
 public:
  explicit Link(FileDescriptor descriptor) : descriptor_(std::move(descriptor)) {}

  void queue_message(const Message& message);
  // Sends the queued bytes, unless the last send was less than `interval` before `now`. Returns the
  // time at which to call it again.
  Clock::time_point send_due_bytes(Clock::time_point now, Duration interval);
  // Closes the link if the peer has. Messages that are queued afterwards are dropped.
  void receive_messages(absl::FunctionRef<void(const Message&)> handle_message);

 private:
  FileDescriptor descriptor_;
  Bytes input_;
  Bytes output_;
  Clock::time_point next_send_time_;
};

FileDescriptor listen_on_port(const std::string& host, uint32_t port);
// Retries until the server listens, and exits after a timeout.
FileDescriptor connect_to_port(const std::string& host, uint32_t port);

}  // namespace minitx::floor_probe
