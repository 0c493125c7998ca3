// Tests another route to a primary, while the current connection stays in use.
#pragma once

#include <memory>
#include <string>

#include "protocol/handshake.h"

namespace minitx {

class RouteProbe final : private ConnectionHandler {
 public:
  // Runs `on_answer`, which may destroy the probe, if a message of `answer_type` follows `hello`.
  RouteProbe(Network& network, const std::string& address, const Hello& hello,
             MessageType answer_type, absl::AnyInvocable<void()> on_answer)
      : answer_type_(answer_type),
        on_answer_(std::move(on_answer)),
        connection_(network.connect(address, *this)) {
    send_message(*connection_, hello);
  }

 private:
  void handle_message(ByteView message) override {
    if (get_message_type(message) != answer_type_) return;
    connection_.reset();
    std::exchange(on_answer_, nullptr)();
  }
  void handle_close(const Status& /*reason*/) override { connection_.reset(); }

  const MessageType answer_type_;
  absl::AnyInvocable<void()> on_answer_;
  std::unique_ptr<Connection> connection_;
};

}  // namespace minitx
