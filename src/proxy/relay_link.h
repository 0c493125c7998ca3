// A link of a proxy, to a client or to a server. It passes each stream's frames to another link.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <memory>

#include "runtime/stream_frames.h"

namespace minitx {

class RelayLink : public ConnectionHandler {
 public:
  // Makes two streams, both new on their links, the halves of one.
  static void join_streams(RelayLink& first_link, StreamId first_id, RelayLink& second_link,
                           StreamId second_id);

  void handle_message(ByteView message) override;

  size_t get_stream_count() const { return routes_.size(); }

 protected:
  // Handles the peer's first message. An error closes the link.
  virtual Status check_hello(ByteView message) = 0;
  // Returns false if the peer must not send `frame`.
  virtual bool handle_open_frame(const LinkFrame& /*frame*/) { return false; }
  // A stream has closed, on either side. Must not destroy the link.
  virtual void handle_stream_close() {}

  // Sends the LinkHello.
  void set_connection(std::unique_ptr<FramedConnection> connection);
  FramedConnection& get_connection() { return *connection_; }
  // Sends `frame`, with the right id, to the other half of every stream. handle_close must call
  // this before it destroys the link.
  void close_streams(LinkFrame frame);

 private:
  // The other half of a stream.
  struct Route {
    RelayLink* link;
    StreamId stream_id;
    // What this link's peer may still send. The proxy's queues are bounded only if it complies.
    uint32_t credit_bytes = kStreamWindowBytes;
  };

  // Returns false if `frame` violates the protocol.
  bool dispatch_frame(LinkFrame frame);
  void remove_stream(StreamId stream_id);

  std::unique_ptr<FramedConnection> connection_;
  absl::flat_hash_map<StreamId, Route> routes_;
  bool has_hello_ = false;
};

}  // namespace minitx
