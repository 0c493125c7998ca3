// A network that can hold back a process's messages, to stop it between two protocol steps.
#pragma once

#include <deque>
#include <limits>

#include "env/network.h"

namespace minitx::bench {

class GatedNetwork final : public Network {
 public:
  explicit GatedNetwork(Network& network) : network_(network) {}

  // Lets `message_count` more messages pass, over all connections, and holds the later ones.
  void close_gate_after(size_t message_count) { remaining_count_ = message_count; }
  bool is_gate_closed() const { return remaining_count_ == 0; }

  // Sends the held messages and stops holding.
  void open_gate() {
    remaining_count_ = kUnlimited;
    for (const HeldMessage& message : std::exchange(held_messages_, {})) {
      message.bytes.copy(message.connection->append_message(message.bytes.size()), Bytes::npos);
    }
  }

  std::unique_ptr<Connection> connect(const std::string& address,
                                      ConnectionHandler& handler) override {
    return std::make_unique<GatedConnection>(*this, network_.connect(address, handler));
  }
  StatusOr<std::unique_ptr<Listener>> listen(const std::string& address,
                                             AcceptCallback callback) override {
    return network_.listen(address, std::move(callback));
  }

 private:
  static constexpr size_t kUnlimited = std::numeric_limits<size_t>::max();

  struct HeldMessage {
    std::shared_ptr<Connection> connection;
    Bytes bytes;
  };

  class GatedConnection final : public Connection {
   public:
    GatedConnection(GatedNetwork& gate, std::unique_ptr<Connection> connection)
        : gate_(gate), connection_(std::move(connection)) {}
    ~GatedConnection() override {
      std::erase_if(gate_.held_messages_,
                    [&](const HeldMessage& message) { return message.connection == connection_; });
    }

    void set_handler(ConnectionHandler& handler) override { connection_->set_handler(handler); }
    size_t get_queued_bytes() const override { return connection_->get_queued_bytes(); }
    bool check_send_capacity(size_t message_bytes, size_t max_queued_bytes) override {
      return connection_->check_send_capacity(message_bytes, max_queued_bytes);
    }
    Credential get_peer_credential() const override { return connection_->get_peer_credential(); }

    char* append_message(size_t size) override {
      if (gate_.is_gate_closed()) {
        gate_.held_messages_.push_back({connection_, Bytes(size, '\0')});
        return gate_.held_messages_.back().bytes.data();
      }
      --gate_.remaining_count_;
      return connection_->append_message(size);
    }

   private:
    GatedNetwork& gate_;
    std::shared_ptr<Connection> connection_;
  };

  Network& network_;
  size_t remaining_count_ = kUnlimited;
  std::deque<HeldMessage> held_messages_;
};

}  // namespace minitx::bench
