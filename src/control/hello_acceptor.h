// Accepts connections, and hands each one over once it has sent a valid Hello.
#pragma once

#include <map>
#include <memory>

#include "control/message_channel.h"
#include "env/scheduler.h"

namespace minitx {

class HelloAcceptor {
 public:
  // Must set the connection's handler or destroy the connection.
  using Callback = absl::AnyInvocable<void(std::unique_ptr<Connection>, const Hello&)>;

  // A connection without a Hello is closed after one to two of these intervals.
  static constexpr Duration kHelloTimeout = 10s;
  // Beyond this many connections without a Hello, the oldest is closed.
  static constexpr size_t kMaxPendingCount = 8192;

  HelloAcceptor(ClusterId cluster_id, Scheduler& scheduler, Callback callback)
      : cluster_id_(cluster_id), callback_(std::move(callback)), sweep_timer_(scheduler) {}

  Status listen(Network& network, const std::string& address);
  void close();

 private:
  void accept_connection(std::unique_ptr<Connection> connection);
  void handle_hello(uint64_t connection_id, ByteView message);
  void schedule_sweep();

  ClusterId cluster_id_;
  Callback callback_;
  std::unique_ptr<Listener> listener_;
  uint64_t next_connection_id_ = 0;
  std::map<uint64_t, MessageChannel> pending_channels_;
  Timer sweep_timer_;
};

}  // namespace minitx
