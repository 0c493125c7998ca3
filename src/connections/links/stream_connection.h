// A stream's end in a client or a server, as an ordinary connection.
#pragma once

#include <string>

#include "links/link.h"
#include "transport/framed_connection.h"

namespace minitx {

class StreamConnection final : public FramedConnection, public LinkStream {
 public:
  // Gets every byte that was appended so far, as length-prefixed messages. May destroy the stream.
  using NoRouteCallback = absl::AnyInvocable<void(ByteView)>;

  // An outgoing stream. If it ends with kNoRouteCode, `on_no_route` runs instead of handle_close.
  StreamConnection(ConnectionSet& set, std::string address, NoRouteCallback on_no_route);
  // An accepted stream.
  StreamConnection(ConnectionSet& set, Credential peer_credential);
  ~StreamConnection() override;

  Credential get_peer_credential() const override { return peer_credential_; }
  std::string get_peer_name() const override;
  void send_to_delegate(ByteView message) override;

 private:
  // What an outgoing stream needs until the first sign of the server.
  struct Opening {
    NoRouteCallback on_no_route;
    Bytes sent_bytes;
  };

  void write_output() override;
  void close_transport() override;
  void resume_input() override { schedule_flush(); }

  bool handle_data(ByteView payload) override;
  bool handle_credit(uint32_t credit_bytes) override;
  void handle_end(const Status& reason) override;
  void handle_delegate_frame(ByteView message) override {
    get_handler().handle_delegate_message(message);
  }
  ByteView peek_output() override;
  void consume_output(size_t size) override;

  void return_credit();

  uint32_t credit_bytes_ = kStreamWindowBytes;  // What this side may still send.
  uint32_t uncredited_bytes_ = 0;               // Received since the last credit frame.
  std::unique_ptr<Opening> opening_;
  const Credential peer_credential_;
  const std::string address_;  // Empty if accepted.
};

}  // namespace minitx
