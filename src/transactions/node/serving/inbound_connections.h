// The connections that clients and peers have opened to a primary.
#pragma once

#include <absl/container/btree_set.h>
#include <absl/container/flat_hash_map.h>

#include <memory>

#include "node/serving/prepare_backlog.h"
#include "protocol/channel.h"

namespace minitx {

class InboundConnection;

class InboundObserver {
 public:
  virtual ~InboundObserver() = default;
  virtual void handle_partial_message(size_t message_bytes) = 0;
  // A large message is slow to arrive or waits for memory, and delays the sender's probes.
  virtual void handle_delayed_input(InboundConnection& connection) = 0;
  // Each may destroy `connection`.
  virtual void handle_message(InboundConnection& connection, ByteView message) = 0;
  virtual void handle_close(InboundConnection& connection) = 0;
  virtual void handle_drain(InboundConnection& connection) = 0;
};

class InboundConnection final : private ConnectionHandler {
 public:
  InboundConnection(std::unique_ptr<Connection> connection, const Hello& hello, Token token,
                    const DurabilityTable& durability, Scheduler& scheduler,
                    InboundObserver& observer, size_t& total_backlog_bytes)
      : backlog(total_backlog_bytes),
        channel_(std::move(connection), durability, scheduler),
        observer_(observer),
        scheduler_(scheduler),
        delayed_input_timer_(scheduler),
        token_(token),
        sender_id_(hello.sender_id),
        is_relayed_client_(hello.purpose == ConnectionPurpose::kRelayedClient),
        is_client_(hello.purpose == ConnectionPurpose::kClient || is_relayed_client_) {
    channel_.get_connection().set_handler(*this);
    channel_.set_peer_log(hello.failure_log);
  }

  Channel& get_channel() { return channel_; }
  Token get_token() const { return token_; }
  bool is_relayed_client() const { return is_relayed_client_; }
  bool is_client() const { return is_client_; }
  // Precondition: is_client().
  ClientId get_client_id() const { return sender_id_; }

  bool is_receiving_large_message() const { return delayed_input_timer_.is_pending(); }

  // Makes admit_sequence refuse `sequence` if its prepare has not arrived yet (S1).
  void forbid_sequence(uint64_t sequence) {
    if (sequence > last_sequence_) forbidden_sequences_.insert(sequence);
    // Refusing every sequence up to the lowest one is safe, and needs no memory.
    if (forbidden_sequences_.size() > kMaxForbiddenSequenceCount) {
      last_sequence_ = forbidden_sequences_.extract(forbidden_sequences_.begin()).value();
    }
  }
  bool may_admit_sequence(uint64_t sequence) const {
    return sequence > last_sequence_ && !forbidden_sequences_.contains(sequence);
  }
  // Returns whether a prepare that has just arrived may run.
  bool admit_sequence(uint64_t sequence) {
    if (sequence <= last_sequence_) return false;
    last_sequence_ = sequence;
    if (forbidden_sequences_.empty()) return true;
    const bool is_forbidden = forbidden_sequences_.contains(sequence);
    forbidden_sequences_.erase(forbidden_sequences_.begin(),
                               forbidden_sequences_.upper_bound(sequence));
    return !is_forbidden;
  }

  // The highest persisted LSN that a message on this connection has carried.
  Lsn reported_lsn = 0;
  uint64_t reported_voter_set_id = 0;
  // The memory of its replies in the ReplyQueue.
  size_t held_reply_bytes = 0;
  TimePoint last_message_time;                          // Part of a large message counts too.
  TimePoint reservation_probe_time = TimePoint::min();  // See Executor::handle_reservation_expiry.
  // The first resolution of one of its attempts since last_message_time, if it is not earlier.
  TimePoint resolution_time = TimePoint::min();
  // The highest start time that the client has sent or been told.
  Duration known_start_time{};
  // Its sequences are admitted, so forbid_sequence does not stop them. A message that names an
  // attempt must first pass RequestScheduler::decode_queued_prepare.
  PrepareBacklog backlog;

 private:
  static constexpr size_t kMaxForbiddenSequenceCount = 4096;
  // Well below the liveness timeout of a NodeLink.
  static constexpr Duration kDelayedInputInterval = 1s;

  void handle_message(ByteView message) override {
    if (delayed_input_timer_.is_pending()) delayed_input_timer_.cancel();
    last_message_time = scheduler_.get_time();
    observer_.handle_message(*this, message);
  }
  void handle_close(const Status& /*reason*/) override { observer_.handle_close(*this); }
  void handle_drain() override { observer_.handle_drain(*this); }
  void handle_partial_message(size_t message_bytes) override {
    last_message_time = scheduler_.get_time();
    observer_.handle_partial_message(message_bytes);
    if (!delayed_input_timer_.is_pending()) start_delayed_input_timer();
  }
  void start_delayed_input_timer() {
    delayed_input_timer_.start_after(kDelayedInputInterval, [this] {
      start_delayed_input_timer();
      observer_.handle_delayed_input(*this);
    });
  }

  Channel channel_;
  InboundObserver& observer_;
  Scheduler& scheduler_;
  Timer delayed_input_timer_;  // Pending while a large message is incomplete.
  const Token token_;
  const uint64_t sender_id_;
  const bool is_relayed_client_;
  const bool is_client_;
  uint64_t last_sequence_ = 0;
  absl::btree_set<uint64_t> forbidden_sequences_;
};

using InboundConnections = absl::flat_hash_map<Token, std::unique_ptr<InboundConnection>>;

// Returns nullptr if the connection has closed.
inline InboundConnection* find_connection(const InboundConnections& connections, Token token) {
  const auto found = connections.find(token);
  return found == connections.end() ? nullptr : found->second.get();
}

}  // namespace minitx
