// Holds each reply of a primary until the log allows it to leave.
#pragma once

#include <absl/container/btree_set.h>

#include <deque>
#include <utility>

#include "base/object_pool.h"
#include "node/serving/inbound_connections.h"
#include "node/serving/primary_context.h"
#include "node/serving/reply_packer.h"
#include "node/serving/request.h"

namespace minitx {

// A reply of this size needs no more memory than its waiting request would.
inline constexpr size_t kMaxUncountedReplyBytes = 1024;

// Where to record the time from `arrival_time` until the reply leaves, if anywhere.
struct ReplyTiming {
  LatencyHistogram* histogram = nullptr;
  TimePoint arrival_time;
};

// What a reply waits for, besides the replication of its local point (S12).
struct ReplyCondition {
  bool await_persistence = false;   // Of the local point.
  bool await_confirmation = false;  // For replies that show bytes without a new record (S13).
  Lsn persisted_lsn = 0;            // Any other record that must be persisted.
  ReplyTiming timing;
};

// A message for a connection that has closed is dropped.
class ReplyQueue {
 public:
  using DataParts = std::span<const ByteView>;

  ReplyQueue(PrimaryContext& context, const InboundConnections& connections)
      : context_(context), connections_(connections) {}

  // Returns an otherwise empty reply for send_reply.
  std::unique_ptr<Reply> create_reply(const AttemptId& attempt_id, Verdict verdict);
  // `data_parts`, if any, replace the reply's data. They are copied once if it can leave now.
  void send_reply(Token token, std::unique_ptr<Reply> reply, const ReplyCondition& condition = {},
                  DataParts data_parts = {});
  // Sends Verdict::kCommitted for a request with one participant, and takes its reads.
  void send_commit(Request& request, std::vector<VoteSummary> votes,
                   const ReplyCondition& condition, DataParts data_parts);
  // Cancels await_persistence of the attempt's yes vote, whose local point is `lsn`.
  void expedite_vote(const AttemptId& attempt_id, Lsn lsn);
  // Sends a Watermark once `lsn` is persisted.
  void add_watch(Token token, Lsn lsn);
  void handle_log_progress();
  // Sets the persisted_lsn of a message for `connection`, and its proofs if that LSN is new there.
  template <typename Message>
  void add_persisted_lsn(InboundConnection& connection, Message& message) {
    const Lsn lsn = message.persisted_lsn = context_.get_persisted_lsn();
    const bool is_new = std::exchange(connection.reported_lsn, lsn) != lsn;
    message.persistence_proof = is_new && connection.is_client()
                                    ? context_.prove_watermark(context_.node_id).persistence_proof
                                    : 0;
    message.position_proof = is_new ? context_.prover.prove_position(
                                          context_.node_id, lsn, context_.log.find_digest(lsn),
                                          context_.state.get_failure_log())
                                    : 0;
  }
  // Later replies tell the start time of this prepare to the clients whose clocks are behind.
  void record_start_time(InboundConnection& connection, Duration start_time);

  bool is_awaiting_replication() const { return !awaiting_replication_.empty(); }
  const InboundConnections& get_connections() const { return connections_; }
  size_t get_held_bytes() const { return held_bytes_; }

 private:
  struct HeldReply {
    Lsn lsn;
    Token token;
    ReadTicket read_ticket;  // 0 unless the reply awaits the confirmation of a read.
    ReplyTiming timing;
    AttemptId attempt_id;
    // Null for a commit without results that awaits only the persistence of its own record. Most
    // replies are such, and hundreds of objects per sync would leave the CPU's cache.
    std::unique_ptr<Reply> reply;
  };
  // By `lsn`. Nearly every insertion is at the end.
  using Queue = std::deque<HeldReply>;

  // `sign` is 1 when the reply enters a queue, and -1 when it leaves.
  void count_held_bytes(const HeldReply& held_reply, int sign);
  static Queue::iterator find_position(Queue& queue, Lsn lsn);
  void hold_reply(Queue& queue, HeldReply&& held_reply, DataParts data_parts);
  void release_replies(Queue& queue, Lsn end_lsn);
  void send_when_replicated(HeldReply&& held_reply, DataParts data_parts = {});
  void send_watermark(InboundConnection& connection);

  PrimaryContext& context_;
  const InboundConnections& connections_;
  Queue awaiting_persistence_;
  Queue awaiting_replication_;
  Queue awaiting_confirmation_;
  size_t held_bytes_ = 0;
  Duration latest_start_time_{};
  ObjectPool<Reply> pool_;
  ReplyPacker packer_;
  absl::btree_set<std::pair<Lsn, Token>> watches_;
};

}  // namespace minitx
