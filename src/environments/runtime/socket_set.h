// The connections of one event loop that have a descriptor. Their output leaves at the end of a
// pass.
#pragma once

#include <memory>
#include <span>

#include "runtime/event_loop.h"
#include "transport/connection_set.h"

namespace minitx {

class SocketSet final : public ConnectionSet, private EventLoop::OutputQueue {
 public:
  SocketSet(EventLoop& loop, const ConnectionLimits& limits)
      : ConnectionSet(loop, limits), loop_(loop) {
    loop_.add_output_queue(*this);
  }
  ~SocketSet() override { loop_.remove_output_queue(*this); }

  EventLoop& get_loop() { return loop_; }
  // Its contents last until the next connection reads.
  std::span<char> get_read_buffer() { return {read_buffer_.get(), kReadBufferBytes}; }

 private:
  // Only the pages that a read has touched are resident.
  static constexpr size_t kReadBufferBytes = size_t{256} << 10;

  void request_flush() override {}
  void flush_output() override { flush_connections(); }

  EventLoop& loop_;
  const std::unique_ptr<char[]> read_buffer_{new char[kReadBufferBytes]};
};

}  // namespace minitx
