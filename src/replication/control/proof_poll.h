// Sends a ProofRequest to a changing set of peers, and tracks which of them have not replied.
#pragma once

#include <map>
#include <set>

#include "env/scheduler.h"
#include "protocol/proof_messages.h"

namespace minitx {

class ProofPoll {
 public:
  using PeerId = uint64_t;  // Never 0.
  using SendFunction = absl::AnyInvocable<void(const ProofRequest&)>;

  // A running poll includes the new peer.
  PeerId add_peer(SendFunction send_request);
  // These two functions ignore an unknown `peer_id`.
  void remove_peer(PeerId peer_id);
  void record_reply(PeerId peer_id, uint64_t poll_id);

  // Replaces a running poll. `on_done` runs once every peer has replied or been removed, which can
  // be within this call.
  void start_poll(std::vector<NodeId> node_ids, Task on_done);
  // Runs `on_done` without waiting for the missing replies. Precondition: is_running().
  void finish_poll();
  bool is_running() const { return on_done_ != nullptr; }

 private:
  void end_wait(PeerId peer_id);

  std::map<PeerId, SendFunction> peers_;
  PeerId last_peer_id_ = 0;
  ProofRequest request_;
  std::set<PeerId> awaited_peer_ids_;
  Task on_done_;
};

}  // namespace minitx
