#include "control/peer_relay.h"

#include <algorithm>

namespace minitx {
namespace {

// A paused source looks stalled to its sender, which may close the route. The backlog therefore
// has room for several messages, of which half are delivered before the source resumes.
constexpr size_t kBacklogMessageCount = 4;

}  // namespace

PeerRelay::Route::Route(PeerRelay& relay, RouteId route_id)
    : peer(
          [this](ByteView message) {
            forward_message(message, peer, server);
            return true;
          },
          [&relay, route_id] { relay.close_route(route_id); }),
      server(
          [this](ByteView message) {
            forward_message(message, server, peer);
            return true;
          },
          [&relay, route_id] { relay.close_route(route_id); }) {
  server.set_drain_callback([this] { apply_backpressure(peer, server); });
  peer.set_drain_callback([this] { apply_backpressure(server, peer); });
  // Only whole messages are passed on, and the peer would take a slow one for silence.
  for (MessageChannel* channel : {&peer, &server}) {
    channel->set_progress_callback([this] { peer.send(SubscriptionProbe{}); });
  }
}

void PeerRelay::Route::forward_message(ByteView message, MessageChannel& source,
                                       MessageChannel& destination) {
  max_queued_bytes =
      std::max(max_queued_bytes,
               kBacklogMessageCount * std::min<size_t>(message.size(), kMaxTransactionBytes));
  destination.send_encoded(message);
  apply_backpressure(source, destination);
}

void PeerRelay::Route::apply_backpressure(MessageChannel& source,
                                          MessageChannel& destination) const {
  Connection& output = destination.get_connection();
  // A long queue also waits while the process lacks the memory for large messages.
  const size_t message_bytes =
      output.get_queued_bytes() >= kSendBacklogBytes ? kLargeMessageBytes : 0;
  source.get_connection().set_large_input_paused(
      !output.check_send_capacity(message_bytes, max_queued_bytes));
}

void PeerRelay::accept_connection(std::unique_ptr<Connection> connection, const Hello& hello,
                                  const std::string& server_address) {
  const RouteId route_id = next_route_id_++;
  Route& route = routes_.try_emplace(route_id, *this, route_id).first->second;
  route.peer.adopt(std::move(connection));
  route.server.connect(network_, server_address);
  route.server.send(hello);
}

}  // namespace minitx
