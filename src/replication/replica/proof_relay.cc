#include "replica/proof_relay.h"

#include <algorithm>

#include "protocol/witness_groups.h"

namespace minitx {
namespace {

// A FailureLogSummary has at most one digest per bit of its epoch.
constexpr size_t kMaxDigestCount = 8 * sizeof(FailureEpoch);

}  // namespace

// A client repeats its claims, and the next leader polls again, so an unregistered replica drops
// the message.
template <typename Message>
bool ProofRelay::forward_message(const Message& message) {
  if (!manager_.is_registered()) return true;
  MessageChannel& channel = manager_.get_channel();
  if (!channel.is_open() || channel.get_connection().get_queued_bytes() >= kSendBacklogBytes) {
    return false;
  }
  channel.send(message);
  return true;
}

void ProofRelay::accept_connection(std::unique_ptr<Connection> connection, const Hello& hello) {
  const auto client = clients_.emplace(clients_.end());
  const auto on_message = [this, client](ByteView message) {
    return dispatch_message<WitnessHeartbeat, DataLossClaim, ProofReply, Disconnect>(
        message, [&](const auto& decoded) { return handle_message(*client, decoded); });
  };
  const auto on_close = [this, client] { remove_client(client); };
  client->is_evictable = hello.sender_id == kParallelWitnessId && connection->has_own_socket();
  client->channel.emplace(on_message, on_close).adopt(std::move(connection));
  client->failure_log = hello.failure_log;
  send_missing_entries(*client);
  client->peer_id = poll_.add_peer([this, client](const ProofRequest& request) {
    send_missing_entries(*client);
    client->channel->send(request);
  });
}

void ProofRelay::remove_client(std::list<Client>::iterator client) {
  const ProofPoll::PeerId peer_id = client->peer_id;
  const bool is_lost = !client->has_disconnected;
  clients_.erase(client);
  // The leader must know of the loss before the reply that ends its poll.
  send_state(is_lost);
  poll_.remove_peer(peer_id);
}

void ProofRelay::send_state(bool has_lost_witness) {
  if (!manager_.is_registered()) return;
  manager_.get_channel().send(
      RelayState{.has_witnesses = !clients_.empty(), .has_lost_witness = has_lost_witness});
}

bool ProofRelay::evict_client() {
  if (manager_.is_registered()) return false;
  const auto client = std::ranges::find_if(clients_, &Client::is_evictable);
  if (client == clients_.end()) return false;
  remove_client(client);
  return true;
}

void ProofRelay::send_missing_entries(Client& client) {
  send_failure_entries(client.channel->get_connection(), failure_log_,
                       std::exchange(client.failure_log, failure_log_.create_summary()));
}

void ProofRelay::handle_request(const ProofRequest& request) {
  poll_.start_poll(request.node_ids, [this, poll_id = request.poll_id] {
    forward_message(ProofReply{.poll_id = poll_id, .failure_log = failure_log_.create_summary()});
  });
}

bool ProofRelay::handle_message(Client& client, const WitnessHeartbeat& /*heartbeat*/) {
  client.channel->send(WitnessHeartbeat{.reaches_leader = manager_.is_registered()});
  send_state(/*has_lost_witness=*/false);
  return true;
}

bool ProofRelay::handle_message(Client& client, const Disconnect& /*message*/) {
  client.has_disconnected = true;
  return false;
}

bool ProofRelay::handle_message(Client& /*client*/, const DataLossClaim& claim) {
  return forward_message(claim);
}

bool ProofRelay::handle_message(Client& client, const ProofReply& reply) {
  if (reply.proofs.size() > kMaxNodeCount || reply.failure_log.digests.size() > kMaxDigestCount ||
      !forward_message(ProofReply{.proofs = reply.proofs, .failure_log = reply.failure_log})) {
    return false;
  }
  poll_.record_reply(client.peer_id, reply.poll_id);
  return true;
}

}  // namespace minitx
