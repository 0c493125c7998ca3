#include "manager/client_poller.h"

#include <algorithm>

#include "base/safety_rules.h"

namespace minitx {

ClientPoller::PeerId ClientPoller::add_peer(MessageChannel& channel) {
  return poll_.add_peer([&channel](const ProofRequest& request) { channel.send(request); });
}

void ClientPoller::remove_peer(PeerId peer_id) {
  is_poll_incomplete_ |= poll_.is_running();
  if (relay_peer_ids_.erase(peer_id) != 0) record_lost_client();
  poll_.remove_peer(peer_id);
}

void ClientPoller::record_lost_client() {
  client_loss_time_ = scheduler_.get_time();
  is_poll_incomplete_ |= poll_.is_running();
}

void ClientPoller::record_relay_state(PeerId peer_id, const RelayState& state) {
  if (state.has_lost_witness) record_lost_client();
  if (state.has_witnesses) {
    relay_peer_ids_.insert(peer_id);
  } else {
    relay_peer_ids_.erase(peer_id);
  }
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

Duration ClientPoller::compute_reconnection_delay(int64_t attempt_count) const {
  if (!is_rule_enabled(SafetyRule::kWitnessReconnection)) return Duration::zero();
  return attempt_count * options_.witness_attempt_timeout + options_.client_reconnect_timeout;
}

void ClientPoller::poll_node(NodeId node_id, TimePoint attach_time, std::function<void()> on_done) {
  const Duration delay = compute_reconnection_delay(attempt_count_);
  requests_[node_id] = {.min_start_time = attach_time + delay, .on_done = std::move(on_done)};
  if (!is_polling_) timer_.defer([this] { start_poll(); });
}

PollState ClientPoller::get_state(NodeId node_id) const {
  const auto found = requests_.find(node_id);
  return found == requests_.end() ? PollState::kNotRequested : found->second.state;
}

// The nodes whose replicas have registered within client_reconnect_timeout share one poll.
std::optional<TimePoint> ClientPoller::find_start_time() const {
  std::vector<TimePoint> times;
  for (const auto& [node_id, request] : requests_) {
    if (request.state == PollState::kQueued) times.push_back(request.min_start_time);
  }
  if (times.empty()) return std::nullopt;
  const TimePoint max_time = std::ranges::min(times) + options_.client_reconnect_timeout;
  std::erase_if(times, [max_time](TimePoint time) { return time > max_time; });
  return std::max(std::ranges::max(times), reconnection_end_time_);
}

std::vector<NodeId> ClientPoller::advance_requests(PollState old_state, PollState new_state) {
  std::vector<NodeId> node_ids;
  for (auto& [node_id, request] : requests_) {
    if (request.state != old_state || request.min_start_time > scheduler_.get_time()) continue;
    request.state = new_state;
    node_ids.push_back(node_id);
  }
  return node_ids;
}

void ClientPoller::start_poll() {
  const std::optional<TimePoint> start_time = find_start_time();
  if (!start_time) return;
  if (scheduler_.get_time() < *start_time) {
    return timer_.start_at(*start_time, [this] { start_poll(); });
  }
  std::vector<NodeId> node_ids = advance_requests(PollState::kQueued, PollState::kRunning);
  is_polling_ = true;
  is_poll_incomplete_ = client_loss_time_ > scheduler_.get_time() - compute_repetition_delay();
  poll_start_time_ = scheduler_.get_time();
  // Sending thousands of requests can take this pass longer than the timeout.
  timer_.start_after(kNextPassDelay, [this] { start_poll_timeout(); });
  poll_.start_poll(std::move(node_ids), [this] { timer_.defer([this] { finish_poll(); }); });
}

void ClientPoller::start_poll_timeout() {
  timer_.start_at(compute_deadline(poll_start_time_, options_.client_reply_timeout), [this] {
    is_poll_incomplete_ = true;
    poll_.finish_poll();
  });
}

void ClientPoller::finish_poll() {
  is_polling_ = false;
  timer_.defer([this] { start_poll(); });
  const bool needs_repetition =
      is_poll_incomplete_ && is_rule_enabled(SafetyRule::kWitnessReconnection);
  for (auto& [node_id, request] : requests_) {
    if (!needs_repetition || request.state != PollState::kRunning || request.is_repeated) continue;
    request.state = PollState::kQueued;
    request.is_repeated = true;
    request.min_start_time = poll_start_time_ + compute_repetition_delay();
  }
  for (const NodeId node_id : advance_requests(PollState::kRunning, PollState::kEnded)) {
    // The callback may erase its request.
    std::exchange(requests_.at(node_id).on_done, nullptr)();
  }
}

}  // namespace minitx
