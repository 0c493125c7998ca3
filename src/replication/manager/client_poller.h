// Decides when the leading manager asks the clients for their persistence proofs, and how long it
// waits for them (S14). Unlike a server, a client may never answer, so each wait is bounded.
#pragma once

#include <functional>
#include <map>
#include <optional>
#include <set>

#include "control/proof_poll.h"
#include "manager/manager_options.h"
#include "manager/recovery_evidence.h"
#include "protocol/message_channel.h"

namespace minitx {

class ClientPoller {
 public:
  using PeerId = ProofPoll::PeerId;

  // The references must outlive the poller.
  ClientPoller(const ManagerOptions& options, Scheduler& scheduler)
      : options_(options), scheduler_(scheduler), timer_(scheduler) {}

  // A peer is a client, or a replica that asks its own clients. `channel` must stay valid until
  // remove_peer.
  PeerId add_peer(MessageChannel& channel);
  void remove_peer(PeerId peer_id);
  // A connection has closed without a Disconnect, so its client may be seeking another server.
  void record_lost_client();
  void record_relay_state(PeerId peer_id, const RelayState& state);
  void record_reply(PeerId peer_id, const ProofReply& reply);

  // Sets how many attempts a client may need, by count_witness_attempts.
  void set_attempt_count(size_t count) { attempt_count_ = static_cast<int64_t>(count); }
  // Clients may have had no server to connect to until now. No poll starts while they reconnect.
  void start_reconnection_period();
  // A client has subscribed again, so others may be in the accept queue.
  void extend_reconnection_period();

  // Runs `on_done`, in a later event, after a poll that has started after this call. A client may
  // reach only the replica that has registered at `attach_time`, so the poll also starts only once
  // every client has had the time to notice a dead connection and to try every host.
  // If a peer misses that poll, a second one follows once it could have reached another server.
  void poll_node(NodeId node_id, TimePoint attach_time, std::function<void()> on_done);
  // Resets the node's state to PollState::kNotRequested.
  void forget_node(NodeId node_id) { requests_.erase(node_id); }
  PollState get_state(NodeId node_id) const;

 private:
  struct Request {
    PollState state = PollState::kQueued;
    TimePoint min_start_time;
    std::function<void()> on_done;
    bool is_repeated = false;
  };

  // Returns the time in which a client makes `attempt_count` attempts to connect.
  Duration compute_reconnection_delay(int64_t attempt_count) const;
  // A client needs less than one attempt more to notice that its connection is silent.
  Duration compute_repetition_delay() const {
    return compute_reconnection_delay(attempt_count_ + 1);
  }
  // Returns the time `timeout` from now, but at most max_client_wait after `start_time`.
  TimePoint compute_deadline(TimePoint start_time, Duration timeout) const;
  // Returns std::nullopt if no request is queued.
  std::optional<TimePoint> find_start_time() const;
  // Skips the requests whose min_start_time is ahead. Returns the nodes whose state has changed.
  std::vector<NodeId> advance_requests(PollState old_state, PollState new_state);
  void start_poll();
  void start_poll_timeout();
  void finish_poll();

  const ManagerOptions& options_;
  Scheduler& scheduler_;
  ProofPoll poll_;
  // The replicas whose removal also loses the clients that they relay.
  std::set<PeerId> relay_peer_ids_;
  int64_t attempt_count_ = 1;
  std::map<NodeId, Request> requests_;
  TimePoint reconnection_start_time_;
  TimePoint reconnection_end_time_ = TimePoint::min();
  TimePoint poll_start_time_;
  TimePoint client_loss_time_ = TimePoint::min();
  // From the start of a poll until finish_poll.
  bool is_polling_ = false;
  // That poll has timed out, or a peer was lost during it or shortly before.
  bool is_poll_incomplete_ = false;
  // Pending while a request is queued or a poll is running.
  Timer timer_;
};

}  // namespace minitx
