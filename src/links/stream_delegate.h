// Lets a relay answer for a local server on a stream that another server has opened to it.
#pragma once

#include <memory>

#include "minitx/types.h"

namespace minitx {

class StreamDelegate {
 public:
  // The stream, from the view of its delegate. No method calls the delegate.
  class Port {
   public:
    virtual ~Port() = default;
    // These arrive at ConnectionHandler::handle_proxy_message, and may overtake the stream's data.
    // They do nothing if that end has closed.
    virtual void send_to_server(ByteView message) = 0;
    virtual void send_to_opener(ByteView message) = 0;
    virtual void forward_held_data() = 0;
  };

  // Runs before the remaining bytes and the close are sent to the server.
  virtual ~StreamDelegate() = default;
  // Gets the opener's bytes, from the start of the stream. Returns true if the relay may hold them,
  // so that the server does not wake up. Otherwise they follow all held bytes to the server.
  virtual bool handle_data(ByteView payload) = 0;
  // From the server's Connection::send_to_proxy. Returns false to close the stream.
  virtual bool handle_server_message(ByteView message) = 0;
};

class StreamDelegateFactory {
 public:
  virtual ~StreamDelegateFactory() = default;
  // `port` and the factory outlive the delegate. `address` is the server's.
  virtual std::unique_ptr<StreamDelegate> create_delegate(StreamDelegate::Port& port,
                                                          ByteView address) = 0;
};

}  // namespace minitx
