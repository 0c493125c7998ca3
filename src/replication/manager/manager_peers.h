// A manager's connections to the other managers, and their latest statuses.
#pragma once

#include <deque>
#include <map>

#include "control/consensus_messages.h"
#include "env/scheduler.h"
#include "protocol/message_channel.h"

namespace minitx {

class ManagerPeers {
 public:
  // No method may destroy the ManagerPeers.
  class Observer {
   public:
    virtual ~Observer() = default;
    // A status has arrived, or a connection has opened or closed.
    virtual void handle_peer_change() = 0;
    // Earlier messages to the peer may be lost.
    virtual void handle_new_connection(size_t index) = 0;
    virtual void handle_update(const StateUpdate& update) = 0;
  };

  // Precondition: own_index < list.addresses.size() <= kMaxManagerCount. The references must
  // outlive the object.
  ManagerPeers(ClusterId cluster_id, ManagerList list, size_t own_index, Network& network,
               Observer& observer);

  const std::vector<std::string>& get_addresses() const { return list_.addresses; }
  const ManagerList& get_list() const { return list_; }
  size_t get_own_index() const { return own_index_; }
  // Takes a connection whose sender has the same addresses. Precondition: `index` is a peer's.
  void accept_connection(size_t index, std::unique_ptr<Connection> connection);
  // Call at each heartbeat. Silence is counted in these calls, so a pause of this process does not
  // make its peers look dead. A peer that the proxies report as alive has a longer timeout.
  void count_silence(Duration elapsed, Duration timeout);

  // Returns the peer's status if the two managers hear each other; otherwise nullptr.
  const PeerStatus* find_status(size_t index) const;
  uint32_t get_heard_mask() const;
  // Returns the last incarnation that was heard from each manager, or 0.
  std::vector<Incarnation> list_incarnations() const;
  // Sends `status` to each peer that lacks it.
  void send_status(const PeerStatus& status);
  // Makes the next send_status a heartbeat to every peer.
  void repeat_status();
  void send_update(size_t index, const StateUpdate& update) { peers_[index].outbound.send(update); }

 private:
  struct Peer {
    Peer(ManagerPeers& peers, size_t index);

    MessageChannel outbound;
    MessageChannel inbound;
    std::optional<PeerStatus> sent_status;
    PeerStatus status;
    bool is_heard = false;
    Duration silence{};
    // How long the peer has not confirmed that the outbound connection works.
    Duration unconfirmed_time{};
    std::string last_refusal;
    ServerState server_state = ServerState::kUnknown;
    std::unique_ptr<ServerMonitor> monitor;
  };

  void connect_peer(size_t index);
  bool handle_inbound_message(size_t index, ByteView message);
  bool handle_outbound_message(size_t index, ByteView message);

  const ClusterId cluster_id_;
  const ManagerList list_;
  const size_t own_index_;
  Network& network_;
  Observer& observer_;
  // By index. The element of this manager is unused.
  std::deque<Peer> peers_;
};

}  // namespace minitx
