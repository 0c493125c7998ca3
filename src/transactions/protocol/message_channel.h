// A connection whose events go to callbacks.
#pragma once

#include <memory>
#include <utility>

#include "protocol/handshake.h"

namespace minitx {

// A callback may close, reopen or destroy the channel.
class MessageChannel final : private ConnectionHandler {
 public:
  // Returns false if the message is malformed or unexpected, which closes the channel. It must not
  // have closed or destroyed the channel in that case.
  using MessageCallback = absl::AnyInvocable<bool(ByteView)>;
  // The channel is already closed when this runs.
  using CloseCallback = absl::AnyInvocable<void()>;

  MessageChannel(MessageCallback on_message, CloseCallback on_close)
      : on_message_(std::move(on_message)), on_close_(std::move(on_close)) {}
  MessageChannel(const MessageChannel&) = delete;
  MessageChannel& operator=(const MessageChannel&) = delete;

  // `callback` runs when more bytes of a large message have arrived. It must not close the channel.
  void set_progress_callback(absl::AnyInvocable<void()> callback) {
    on_progress_ = std::move(callback);
  }
  // See ConnectionHandler::handle_drain.
  void set_drain_callback(absl::AnyInvocable<void()> callback) { on_drain_ = std::move(callback); }
  // See ConnectionHandler::handle_delegate_message.
  void set_delegate_callback(absl::AnyInvocable<void(ByteView)> callback) {
    on_delegate_message_ = std::move(callback);
  }

  void connect(Network& network, const std::string& address) {
    connection_ = network.connect(address, *this);
  }
  void connect_through_proxy(Network& network, const std::string& address) {
    connection_ = network.connect_through_proxy(address, *this);
  }
  void adopt(std::unique_ptr<Connection> connection) {
    connection_ = std::move(connection);
    connection_->set_handler(*this);
  }
  // Does not run the close callback.
  void close() { connection_.reset(); }
  std::unique_ptr<Connection> release() { return std::move(connection_); }

  bool is_open() const { return connection_ != nullptr; }
  // Valid in the close callback.
  const Status& get_close_reason() const { return close_reason_; }
  // Precondition: is_open().
  Connection& get_connection() { return *connection_; }

  // Does nothing if the channel is closed.
  template <typename Message>
  void send(const Message& message) {
    if (is_open()) send_message(*connection_, message);
  }
  // `message` includes its type.
  void send_encoded(ByteView message) {
    if (is_open()) message.copy(connection_->append_message(message.size()), message.size());
  }

 private:
  void handle_message(ByteView message) override {
    if (!on_message_(message)) handle_close({});
  }
  void handle_close(const Status& reason) override {
    close_reason_ = reason;
    close();
    on_close_();
  }
  void handle_drain() override {
    if (on_drain_) on_drain_();
  }
  void handle_partial_message(size_t /*message_bytes*/) override {
    if (on_progress_) on_progress_();
  }
  void handle_delegate_message(ByteView message) override {
    if (on_delegate_message_) on_delegate_message_(message);
  }

  MessageCallback on_message_;
  CloseCallback on_close_;
  absl::AnyInvocable<void()> on_progress_;
  absl::AnyInvocable<void()> on_drain_;
  absl::AnyInvocable<void(ByteView)> on_delegate_message_;
  std::unique_ptr<Connection> connection_;
  Status close_reason_;
};

// Calls `handler` if `message` is a well-formed one of `Messages`. Returns false if it is not, or
// if the handler returns false.
template <typename... Messages, typename Handler>
bool dispatch_message(ByteView message, Handler handler) {
  const auto try_type = [&]<typename Message>(std::type_identity<Message>) {
    const std::optional<Message> decoded = decode_message<Message>(message);
    if (!decoded) return false;
    if constexpr (std::is_void_v<decltype(handler(*decoded))>) {
      handler(*decoded);
      return true;
    } else {
      return handler(*decoded);
    }
  };
  return (try_type(std::type_identity<Messages>{}) || ...);
}

}  // namespace minitx
