#include "control/proof_poll.h"

#include <utility>

namespace minitx {

ProofPoll::PeerId ProofPoll::add_peer(SendFunction send_request) {
  const PeerId peer_id = ++last_peer_id_;
  if (is_running()) {
    send_request(request_);
    awaited_peer_ids_.insert(peer_id);
  }
  peers_.emplace(peer_id, std::move(send_request));
  return peer_id;
}

void ProofPoll::remove_peer(PeerId peer_id) {
  peers_.erase(peer_id);
  end_wait(peer_id);
}

void ProofPoll::record_reply(PeerId peer_id, uint64_t poll_id) {
  if (poll_id == request_.poll_id) end_wait(peer_id);
}

void ProofPoll::end_wait(PeerId peer_id) {
  if (awaited_peer_ids_.erase(peer_id) != 0 && awaited_peer_ids_.empty()) finish_poll();
}

void ProofPoll::start_poll(std::vector<NodeId> node_ids, Task on_done) {
  request_ = {request_.poll_id + 1, std::move(node_ids)};
  on_done_ = std::move(on_done);
  for (auto& [peer_id, send_request] : peers_) {
    send_request(request_);
    awaited_peer_ids_.insert(peer_id);
  }
  if (peers_.empty()) finish_poll();
}

void ProofPoll::finish_poll() {
  awaited_peer_ids_.clear();
  std::exchange(on_done_, nullptr)();
}

}  // namespace minitx
