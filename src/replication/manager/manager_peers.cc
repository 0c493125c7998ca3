#include "manager/manager_peers.h"

#include <spdlog/spdlog.h>

#include <algorithm>

namespace minitx {
namespace {

// A peer that starts connects first, which ends this delay.
constexpr Duration kReconnectDelay = 200ms;
// A host that has lost power closes no connection.
constexpr Duration kConnectionTimeout = 1s;
// A peer that is alive, but busy or without a CPU, may be silent for this many such timeouts.
constexpr int kMaxBusyTimeoutFactor = 8;

}  // namespace

ManagerPeers::Peer::Peer(ManagerPeers& peers, size_t index)
    : outbound([&peers,
                index](ByteView message) { return peers.handle_outbound_message(index, message); },
               [&peers] { peers.observer_.handle_peer_change(); }),
      inbound([&peers,
               index](ByteView message) { return peers.handle_inbound_message(index, message); },
              [this, &peers] {
                is_heard = false;
                peers.observer_.handle_peer_change();
              }) {}

ManagerPeers::ManagerPeers(ClusterId cluster_id, ManagerList list, size_t own_index,
                           Network& network, Observer& observer)
    : cluster_id_(cluster_id),
      list_(std::move(list)),
      own_index_(own_index),
      network_(network),
      observer_(observer) {
  for (size_t index = 0; index < list_.addresses.size(); ++index) {
    peers_.emplace_back(*this, index);
    if (index == own_index_) continue;
    connect_peer(index);
    peers_[index].monitor = network.monitor_server(
        list_.addresses[index],
        [this, index](ServerState state) { peers_[index].server_state = state; });
  }
}

void ManagerPeers::connect_peer(size_t index) {
  Peer& peer = peers_[index];
  peer.outbound.connect(network_, list_.addresses[index]);
  peer.outbound.send(Hello{.cluster_id = cluster_id_,
                           .purpose = ConnectionPurpose::kConsensus,
                           .sender_id = own_index_});
  peer.outbound.send(list_);
  peer.sent_status.reset();
  peer.unconfirmed_time = {};
  observer_.handle_new_connection(index);
}

void ManagerPeers::accept_connection(size_t index, std::unique_ptr<Connection> connection) {
  peers_[index].inbound.adopt(std::move(connection));
  if (!peers_[index].outbound.is_open()) connect_peer(index);
}

void ManagerPeers::count_silence(Duration elapsed, Duration timeout) {
  for (size_t index = 0; index < peers_.size(); ++index) {
    if (index == own_index_) continue;
    Peer& peer = peers_[index];
    peer.silence += elapsed;
    const Duration busy_timeout = peer.server_state == ServerState::kAlive
                                      ? kMaxBusyTimeoutFactor * kConnectionTimeout
                                      : Duration::zero();
    if (peer.silence > std::max(timeout, busy_timeout)) peer.is_heard = false;
    peer.unconfirmed_time = find_status(index) ? Duration{} : peer.unconfirmed_time + elapsed;
    if (peer.unconfirmed_time >=
        (peer.outbound.is_open() ? std::max(kConnectionTimeout, busy_timeout) : kReconnectDelay)) {
      connect_peer(index);
    }
  }
}

const PeerStatus* ManagerPeers::find_status(size_t index) const {
  const Peer& peer = peers_[index];
  const bool is_mutual =
      peer.is_heard && peer.outbound.is_open() && (peer.status.heard_mask >> own_index_ & 1) != 0;
  return is_mutual ? &peer.status : nullptr;
}

uint32_t ManagerPeers::get_heard_mask() const {
  uint32_t mask = 0;
  for (size_t index = 0; index < peers_.size(); ++index) {
    mask |= uint32_t{peers_[index].is_heard} << index;
  }
  return mask;
}

std::vector<Incarnation> ManagerPeers::list_incarnations() const {
  std::vector<Incarnation> incarnations;
  incarnations.reserve(peers_.size());
  for (const Peer& peer : peers_) incarnations.push_back(peer.status.incarnation);
  return incarnations;
}

void ManagerPeers::send_status(const PeerStatus& status) {
  for (Peer& peer : peers_) {
    if (std::exchange(peer.sent_status, status) != status) peer.outbound.send(status);
  }
}

void ManagerPeers::repeat_status() {
  for (Peer& peer : peers_) peer.sent_status.reset();
}

bool ManagerPeers::handle_inbound_message(size_t index, ByteView message) {
  if (const auto update = decode_message<StateUpdate>(message)) {
    observer_.handle_update(*update);
    return true;
  }
  const auto status = decode_message<PeerStatus>(message);
  if (!status || status->incarnation == 0 || status->index != index) return false;
  Peer& peer = peers_[index];
  const Incarnation old_incarnation = std::exchange(peer.status, *status).incarnation;
  peer.is_heard = true;
  peer.silence = {};
  // The outbound connection may lead to a process that has lost power.
  if (old_incarnation != 0 && old_incarnation != status->incarnation) connect_peer(index);
  observer_.handle_peer_change();
  return true;
}

bool ManagerPeers::handle_outbound_message(size_t index, ByteView message) {
  const auto refusal = decode_message<Refusal>(message);
  if (refusal && std::exchange(peers_[index].last_refusal, refusal->message) != refusal->message) {
    spdlog::warn("another manager refuses this one: address={}: {}", list_.addresses[index],
                 refusal->message);
  }
  return false;
}

}  // namespace minitx
