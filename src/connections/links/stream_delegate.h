// Lets a relay answer for a local server, on a stream that another server has opened to it.
#pragma once

#include <memory>

#include "env/network.h"
#include "minitx/types.h"

namespace minitx {

class StreamDelegate {
 public:
  // The stream as its delegate sees it. No method calls the delegate, and each does nothing if that
  // end of the stream has closed.
  class Port {
   public:
    virtual ~Port() = default;
    virtual void forward_to_server(ByteView data) = 0;
    // These two arrive at ConnectionHandler::handle_delegate_message, after the earlier data.
    virtual void send_to_server(ByteView message) = 0;
    virtual void send_to_opener(ByteView message) = 0;
    // Returns the tag that the server publishes now, or 0.
    virtual BallotTag get_server_tag() = 0;
    // Quorum checks then see `log_end` with that tag, until the stream ends.
    virtual void publish_log_end(LogEnd log_end) = 0;
    // See Connection::publish_receipt.
    virtual void publish_receipt(const PublishedReceipt& receipt) = 0;
  };

  // Runs before the close is sent to the other end, and may use the port.
  virtual ~StreamDelegate() = default;
  // Gets all bytes of the opener. The delegate forwards them in order, but may delay them.
  virtual void handle_data(ByteView data) = 0;
  // From the server's Connection::send_to_delegate.
  virtual void handle_server_message(ByteView message) = 0;
};

class StreamDelegateFactory {
 public:
  virtual ~StreamDelegateFactory() = default;
  // `port` and the factory outlive the delegate.
  virtual std::unique_ptr<StreamDelegate> create_delegate(StreamDelegate::Port& port,
                                                          ByteView server_address) = 0;
  // From a local server's Network::send_to_delegate_factories.
  virtual void handle_server_message(ByteView message) = 0;
};

}  // namespace minitx
