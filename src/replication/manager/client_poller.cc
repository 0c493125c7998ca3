#include "manager/client_poller.h"

#include <algorithm>

namespace minitx {

ClientPoller::PeerId ClientPoller::add_peer(MessageChannel& channel) {
  return poll_.add_peer([&channel](const ProofRequest& request) { channel.send(request); });
}

void ClientPoller::record_reply(PeerId peer_id, const ProofReply& reply) {
  // Thousands of replies can take the manager longer than the timeout. New clients have no proofs,
  // so a stream of them extends nothing.
  if (poll_.is_running() && !reply.proofs.empty()) start_poll_timeout();
  poll_.record_reply(peer_id, reply.poll_id);
}

TimePoint ClientPoller::compute_deadline(TimePoint start_time, Duration timeout) const {
  return std::min(scheduler_.get_time() + timeout, start_time + options_.max_client_wait);
}

void ClientPoller::start_reconnection_period() {
  reconnection_start_time_ = reconnection_end_time_ = scheduler_.get_time();
  extend_reconnection_period();
}

void ClientPoller::extend_reconnection_period() {
  if (scheduler_.get_time() > reconnection_end_time_) return;
  reconnection_end_time_ =
      compute_deadline(reconnection_start_time_, options_.client_reconnect_timeout);
}

void ClientPoller::poll_node(NodeId node_id, std::function<void()> on_done) {
  requests_[node_id] = {.on_done = std::move(on_done)};
  if (!timer_.is_pending()) timer_.defer([this] { start_poll(); });
}

PollState ClientPoller::get_state(NodeId node_id) const {
  const auto found = requests_.find(node_id);
  return found == requests_.end() ? PollState::kNotRequested : found->second.state;
}

std::vector<NodeId> ClientPoller::advance_requests(PollState old_state, PollState new_state) {
  std::vector<NodeId> node_ids;
  for (auto& [node_id, request] : requests_) {
    if (request.state != old_state) continue;
    request.state = new_state;
    node_ids.push_back(node_id);
  }
  return node_ids;
}

void ClientPoller::start_poll() {
  if (scheduler_.get_time() < reconnection_end_time_) {
    return timer_.start_at(reconnection_end_time_, [this] { start_poll(); });
  }
  std::vector<NodeId> node_ids = advance_requests(PollState::kQueued, PollState::kRunning);
  if (node_ids.empty()) return;
  poll_start_time_ = scheduler_.get_time();
  start_poll_timeout();
  poll_.start_poll(std::move(node_ids), [this] { timer_.defer([this] { finish_poll(); }); });
}

void ClientPoller::start_poll_timeout() {
  timer_.start_at(compute_deadline(poll_start_time_, options_.client_reply_timeout),
                  [this] { poll_.finish_poll(); });
}

void ClientPoller::finish_poll() {
  timer_.defer([this] { start_poll(); });
  for (const NodeId node_id : advance_requests(PollState::kRunning, PollState::kEnded)) {
    // The callback may erase its request.
    std::exchange(requests_.at(node_id).on_done, nullptr)();
  }
}

}  // namespace minitx
