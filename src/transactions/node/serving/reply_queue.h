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
  bool await_persistence = false;   // Waits for the local point.
  bool await_confirmation = false;  // For replies that show bytes without a new record (S13).
  bool needs_client_check = false;  // See Reply.
  bool await_submission = false;    // For replies that can become part of an early result.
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
  void send_reply(Token token, std::unique_ptr<Reply> reply, const ReplyCondition& condition = {});
  // Sends Verdict::kCommitted for a request with one participant, and takes its reads.
  // `data_parts`, if any, replace those. They are copied once if the reply can leave now.
  void send_commit(Request& request, std::vector<VoteSummary> votes,
                   const ReplyCondition& condition, DataParts data_parts);
  // Sends Verdict::kYes to the client of `vote`.
  void send_vote(const Request& vote, const ReplyCondition& condition);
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
    if (is_new && proofs_.persisted_lsn != lsn) compute_proofs(lsn);
    message.persistence_proof = is_new && connection.is_client() ? proofs_.persistence_proof : 0;
    message.position_proof = is_new ? proofs_.position_proof : 0;
  }
  // Later replies tell the start time of this prepare to the clients whose clocks are behind.
  void record_start_time(InboundConnection& connection, Duration start_time);

  const InboundConnections& get_connections() const { return connections_; }
  size_t get_held_bytes() const { return held_bytes_; }

 private:
  // Nearly every reply is plain: a commit or a vote without allocations, remote points or bulk
  // data. These fields describe it in a third of the memory of a Reply and its buffers, which
  // matters with a thousand replies per sync.
  struct PendingReply {
    Token token = 0;
    ReadTicket read_ticket = 0;  // 0 unless the reply awaits the confirmation of a read.
    ReplyTiming timing;
    AttemptId attempt_id;
    Verdict verdict = Verdict::kCommitted;
    bool awaits_submission = false;
    bool needs_client_check = false;
    Lsn local_lsn = 0;  // The LSN of its point on this node, or 0.
    // If this is null, the reply is plain, and has the remaining fields.
    std::unique_ptr<Reply> reply;
    TimePoint origin_time;
    Lsn vote_lsn = 0;
    uint64_t skipped_reads = 0;
    Bytes packed_data;
  };
  struct HeldReply {
    uint64_t awaited_position;  // An LSN or a read ticket.
    std::unique_ptr<PendingReply> pending;
  };
  // By position. Nearly every insertion is at or near the end.
  using Queue = std::deque<HeldReply>;

  static size_t get_memory_bytes(const PendingReply& pending);
  static Queue::iterator find_position(Queue& queue, uint64_t position);
  bool has_plain_reply(const Request& request) const;
  void send_plain_reply(const Request& request, Verdict verdict, const ReplyCondition& condition,
                        DataParts data_parts);
  void send_general_reply(Token token, std::unique_ptr<Reply> reply,
                          const ReplyCondition& condition, DataParts data_parts);
  // In these three, `data_parts`, if any, replace the data of `pending`.
  void submit_reply(std::unique_ptr<PendingReply> pending, const ReplyCondition& condition,
                    DataParts data_parts);
  // Holds the reply in the queue of its first unmet condition, or sends it.
  void advance_reply(InboundConnection& connection, std::unique_ptr<PendingReply> pending,
                     Lsn required_persisted_lsn, DataParts data_parts);
  void transmit_reply(InboundConnection& connection, PendingReply& pending, DataParts data_parts);
  // Both omit the persisted points.
  Reply& expand_plain_reply(const PendingReply& pending);
  Reply& prune_reply(Reply& reply);
  void release_reply(std::unique_ptr<PendingReply> pending);
  void release_replies(Queue& queue, uint64_t last_position);
  void compute_proofs(Lsn persisted_lsn);
  void send_watermark(InboundConnection& connection);

  PrimaryContext& context_;
  const InboundConnections& connections_;
  Queue awaiting_persistence_;
  Queue awaiting_submission_;
  Queue awaiting_replication_;
  Queue awaiting_confirmation_;
  size_t held_bytes_ = 0;
  Duration latest_start_time_{};
  ObjectPool<Reply> pool_;
  ObjectPool<PendingReply> pending_pool_;
  Reply plain_reply_;
  ReplyPacker packer_;
  Watermark proofs_;  // The proofs of the last persisted LSN that was sent.
  absl::btree_set<std::pair<Lsn, Token>> watches_;
};

}  // namespace minitx
