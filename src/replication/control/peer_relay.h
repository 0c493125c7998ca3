// Carries the connection of a peer to a server that it cannot reach, so that one broken link stops
// no client, resolution or election.
#pragma once

#include <map>

#include "protocol/message_channel.h"

namespace minitx {

class PeerRelay {
 public:
  explicit PeerRelay(Network& network) : network_(network) {}

  // Sends `hello` to `server_address`, and then passes on every message in both directions. That
  // server sees this process's credential, so it must restrict a client by hello.purpose.
  void accept_connection(std::unique_ptr<Connection> connection, const Hello& hello,
                         const std::string& server_address);

 private:
  using RouteId = uint64_t;

  struct Route {
    Route(PeerRelay& relay, RouteId route_id);
    void forward_message(ByteView message, MessageChannel& source, MessageChannel& destination);
    void apply_backpressure(MessageChannel& source, MessageChannel& destination) const;

    size_t max_queued_bytes = kSendBacklogBytes;
    MessageChannel peer;
    MessageChannel server;
  };

  void close_route(RouteId route_id) { routes_.erase(route_id); }

  Network& network_;
  RouteId next_route_id_ = 0;
  std::map<RouteId, Route> routes_;
};

}  // namespace minitx
