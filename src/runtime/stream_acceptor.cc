#include "runtime/stream_acceptor.h"

#include <utility>

#include "base/errors.h"
#include "runtime/stream_link.h"

namespace minitx {

class StreamAcceptor::AcceptedLink final : public StreamLink {
 public:
  AcceptedLink(StreamAcceptor& acceptor, std::unique_ptr<FramedConnection> connection,
               std::weak_ptr<Network::AcceptCallback> callback)
      : StreamLink(acceptor.set_, std::move(connection), {}),
        acceptor_(acceptor),
        callback_(std::move(callback)) {}

 private:
  void handle_open_frame(StreamId stream_id) override {
    const auto callback = callback_.lock();
    if (callback == nullptr) {
      refuse_stream(stream_id, {StatusCode::kUnavailable, "the server no longer listens"});
    } else if (acceptor_.set_.get_connection_count() >= kMaxConnectionCount) {
      refuse_stream(stream_id, make_error(StatusCode::kResourceExhausted,
                                          "too many connections: limit={}", kMaxConnectionCount));
    } else {
      (*callback)(accept_stream(stream_id));
    }
  }

  void refuse_stream(StreamId stream_id, const Status& reason) {
    send_link_message(get_connection(), make_close_frame(stream_id, reason));
  }

  void handle_link_close(const Status& /*reason*/) override {
    acceptor_.handlers_.extract(get_connection().get_id());
  }

  StreamAcceptor& acceptor_;
  const std::weak_ptr<Network::AcceptCallback> callback_;
};

class StreamAcceptor::PendingConnection final : public ConnectionHandler {
 public:
  PendingConnection(StreamAcceptor& acceptor, std::unique_ptr<FramedConnection> connection,
                    std::weak_ptr<Network::AcceptCallback> callback)
      : acceptor_(acceptor), connection_(std::move(connection)), callback_(std::move(callback)) {
    connection_->set_handler(*this);
  }

 private:
  void handle_message(ByteView message) override {
    const ConnectionId connection_id = connection_->get_id();
    const auto self = acceptor_.handlers_.extract(connection_id);
    const auto callback = callback_.lock();
    if (callback == nullptr) return;
    if (is_link_hello(message)) {
      acceptor_.handlers_[connection_id] =
          std::make_unique<AcceptedLink>(acceptor_, std::move(connection_), callback);
    } else {
      (*callback)(std::move(connection_));
    }
    if (FramedConnection* connection = acceptor_.set_.find_connection(connection_id)) {
      connection->get_handler().handle_message(message);
    }
  }

  void handle_close(const Status& /*reason*/) override {
    acceptor_.handlers_.extract(connection_->get_id());
  }

  StreamAcceptor& acceptor_;
  std::unique_ptr<FramedConnection> connection_;
  const std::weak_ptr<Network::AcceptCallback> callback_;
};

void StreamAcceptor::add_connection(std::unique_ptr<FramedConnection> connection,
                                    std::weak_ptr<Network::AcceptCallback> callback) {
  const ConnectionId connection_id = connection->get_id();
  handlers_[connection_id] =
      std::make_unique<PendingConnection>(*this, std::move(connection), std::move(callback));
}

}  // namespace minitx
