// An end of a link, in a client or a server: turns its streams into ordinary connections.
//
// Flow control is per stream and from end to end, so a proxy between the ends always reads, and a
// slow stream never delays another.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <memory>
#include <string>

#include "runtime/stream_frames.h"

namespace minitx {

class StreamLink : public ConnectionHandler {
 public:
  // Sends the LinkHello. `connection` delivers its remaining messages to this object.
  StreamLink(ConnectionSet& set, std::unique_ptr<FramedConnection> connection, ByteView token);
  // Closes the streams, which may outlive the link.
  ~StreamLink() override;

  // The caller sets the handler. Precondition: this side connected.
  std::unique_ptr<Connection> open_stream(const std::string& address);

  void handle_message(ByteView message) override;
  void handle_close(const Status& reason) final;

 protected:
  // The last call, after the streams have failed. It may destroy the link.
  virtual void handle_link_close(const Status& reason) = 0;
  // On the accepting side: call accept_stream or send a close frame.
  virtual void handle_open_frame(StreamId /*stream_id*/) {}
  // On the connecting side, before the stream to `address` fails.
  virtual void handle_bypass_frame(const std::string& /*address*/) {}
  // A stream has queued data on the link. Runs while output is flushed.
  virtual void handle_output() {}

  std::unique_ptr<Connection> accept_stream(StreamId stream_id);
  FramedConnection& get_connection() { return *connection_; }

 private:
  class Stream;

  // Returns false if this side must not receive `frame`.
  bool dispatch_frame(const LinkFrame& frame);
  void fail_streams(const Status& reason);

  ConnectionSet& set_;
  const std::unique_ptr<FramedConnection> connection_;
  absl::flat_hash_map<StreamId, Stream*> streams_;
  StreamId last_stream_id_ = 0;
  bool has_hello_ = false;
};

}  // namespace minitx
