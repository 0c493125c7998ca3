// Accepts connections, and hands each one over once it has sent a valid Hello. The network bounds
// the number of connections without a first message, and their lifetime.
#pragma once

#include <map>
#include <memory>

#include "protocol/message_channel.h"

namespace minitx {

class HelloAcceptor {
 public:
  // Must set the connection's handler or destroy the connection.
  using Callback = absl::AnyInvocable<void(std::unique_ptr<Connection>, const Hello&)>;

  // Closes one socket of ConnectionPurpose::kWitness. Returns false if there is none.
  using EvictionCallback = absl::AnyInvocable<bool()>;

  HelloAcceptor(ClusterId cluster_id, Callback callback, EvictionCallback evict_witness = nullptr)
      : cluster_id_(cluster_id),
        callback_(std::move(callback)),
        evict_witness_(std::move(evict_witness)) {}

  Status listen(Network& network, const std::string& address);
  void close();
  // Fails if clients may not use `socket_count` further sockets, even in place of witnesses.
  Status check_capacity(int socket_count = 1);

 private:
  void accept_connection(std::unique_ptr<Connection> connection);
  void handle_hello(uint64_t connection_id, ByteView message);

  ClusterId cluster_id_;
  Callback callback_;
  EvictionCallback evict_witness_;
  std::unique_ptr<Listener> listener_;
  uint64_t next_connection_id_ = 0;
  uint64_t refused_count_ = 0;
  std::map<uint64_t, MessageChannel> pending_channels_;
};

}  // namespace minitx
