#include "replica/peer_relay.h"

namespace minitx {
namespace {

// The peer then tries the direct link again.
constexpr Duration kRouteLifetime = 60s;

}  // namespace

PeerRelay::Route::Route(PeerRelay& relay, RouteId route_id)
    : peer(
          [this](ByteView message) {
            primary.send_encoded(message);
            return true;
          },
          [&relay, route_id] { relay.close_route(route_id); }),
      primary(
          [this](ByteView message) {
            peer.send_encoded(message);
            return true;
          },
          [&relay, route_id] { relay.close_route(route_id); }),
      timer(relay.scheduler_) {
  timer.start_after(kRouteLifetime, [&relay, route_id] { relay.close_route(route_id); });
}

void PeerRelay::accept_connection(std::unique_ptr<Connection> connection, const Hello& hello,
                                  const std::string& primary_address) {
  const RouteId route_id{hello.sender_id, hello.node_id};
  close_route(route_id);
  Route& route = routes_.try_emplace(route_id, *this, route_id).first->second;
  route.peer.adopt(std::move(connection));
  route.primary.connect(network_, primary_address);
  route.primary.send(hello);
}

}  // namespace minitx
