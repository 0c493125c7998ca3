// Carries the connection of a peer, another node's primary, to a primary that it cannot reach.
// Without it, one broken link would keep the locks of a dead client for as long as it lasts.
#pragma once

#include <map>

#include "control/message_channel.h"
#include "env/scheduler.h"

namespace minitx {

class PeerRelay {
 public:
  PeerRelay(Scheduler& scheduler, Network& network) : scheduler_(scheduler), network_(network) {}

  // Replaces any earlier connection of the same two nodes. Precondition: the purpose of `hello` is
  // kPeer.
  void accept_connection(std::unique_ptr<Connection> connection, const Hello& hello,
                         const std::string& primary_address);

 private:
  using RouteId = std::pair<uint64_t, NodeId>;  // The node ids of the peer and of the primary.

  struct Route {
    Route(PeerRelay& relay, RouteId route_id);
    MessageChannel peer;
    MessageChannel primary;
    Timer timer;
  };

  void close_route(RouteId route_id) { routes_.erase(route_id); }

  Scheduler& scheduler_;
  Network& network_;
  std::map<RouteId, Route> routes_;
};

}  // namespace minitx
