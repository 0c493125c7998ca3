// A raw TCP byte stream, without framing or TLS.
#pragma once

#include <absl/functional/any_invocable.h>

#include "runtime/event_loop.h"

namespace minitx::probe {

// The first byte that the connecting side sends.
enum class Purpose : char {
  kEcho = 'E',  // The server returns every byte once it is replicated and synced.
  kReplication =
      'R',         // The follower answers with the 64-bit count of the bytes that it has synced.
  kCpuTime = 'C',  // The server answers with its CPU time in 64-bit nanoseconds.
};

class Stream final : private EventLoop::Watcher {
 public:
  // Receives an empty view when the peer has closed the stream. Must not destroy it.
  using InputCallback = absl::AnyInvocable<void(ByteView)>;

  Stream(EventLoop& loop, FileDescriptor descriptor, InputCallback callback);
  ~Stream() override { loop_.unwatch_descriptor(descriptor_.get()); }

  // Writes at once, and queues what the socket does not take.
  void send_bytes(ByteView data);

 private:
  void handle_events(uint32_t events) override;
  // Returns the number of bytes written.
  size_t write_socket(ByteView data);

  EventLoop& loop_;
  FileDescriptor descriptor_;
  InputCallback callback_;
  Bytes unsent_bytes_;
};

// Blocks until the socket is connected and `purpose` is sent.
FileDescriptor connect_socket(const std::string& address, Purpose purpose);
FileDescriptor listen_on_address(const std::string& address);

Duration query_cpu_time(const std::string& address);

}  // namespace minitx::probe
