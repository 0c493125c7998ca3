#include "control/peer_relay.h"

namespace minitx {
namespace {

// The peer then tries the direct link again.
constexpr Duration kRouteLifetime = 60s;

}  // namespace

PeerRelay::Route::Route(PeerRelay& relay, RouteId route_id)
    : peer(
          [this](ByteView message) {
            server.send_encoded(message);
            return true;
          },
          [&relay, route_id] { relay.close_route(route_id); }),
      server(
          [this](ByteView message) {
            peer.send_encoded(message);
            return true;
          },
          [&relay, route_id] { relay.close_route(route_id); }),
      timer(relay.scheduler_) {}

void PeerRelay::accept_connection(std::unique_ptr<Connection> connection, const Hello& hello,
                                  const std::string& server_address) {
  const RouteId route_id = next_route_id_++;
  Route& route = routes_.try_emplace(route_id, *this, route_id).first->second;
  route.peer.adopt(std::move(connection));
  route.server.connect(network_, server_address);
  route.server.send(hello);
  // A replica returns to the direct link by itself, at the leader's notice.
  if (hello.purpose == ConnectionPurpose::kControl) return;
  route.timer.start_after(kRouteLifetime, [this, route_id] { close_route(route_id); });
}

}  // namespace minitx
