// The messages of kClient and kPeer connections. docs/protocol.md explains the exchanges.
#pragma once

#include <absl/container/inlined_vector.h>

#include <compare>
#include <vector>

#include "minitx/minitransaction.h"
#include "protocol/durability_table.h"
#include "protocol/handshake.h"
#include "protocol/persistence_proof.h"
#include "protocol/prepare_item.h"

namespace minitx {

using ClientId = uint64_t;
using SessionId = uint64_t;
// Names one connection to one primary (S1): make_lsn(ballot, serial number).
using Token = uint64_t;

// One attempt of a minitransaction. A client numbers its attempts in the order that it sends them.
struct AttemptId {
  ClientId client_id = 0;
  uint64_t sequence = 0;
  // NOLINTNEXTLINE(modernize-use-nullptr): clang-tidy 14 flags the implicit comparison with 0.
  auto operator<=>(const AttemptId&) const = default;
  template <typename State>
  // NOLINTNEXTLINE(readability-identifier-naming): Abseil chooses the name.
  friend State AbslHashValue(State state, const AttemptId& id) {
    return State::combine(std::move(state), id.client_id, id.sequence);
  }
  MINITX_FIELDS(client_id, sequence)
};

// Lock queue order: the lower, the older.
struct Priority {
  Duration start_time{};  // The start of the first attempt; see StartTimeClock.
  AttemptId attempt_id;
  // NOLINTNEXTLINE(modernize-use-nullptr): clang-tidy 14 flags the implicit comparison with 0.
  auto operator<=>(const Priority&) const = default;
  MINITX_FIELDS(start_time, attempt_id)
};

// An AllocationReference whose target is given as a position in a participant's vote.
struct Substitution {
  uint32_t item_position = 0;  // The index of the write item in the Prepare. Ascending.
  uint32_t data_offset = 0;
  uint8_t width = 0;
  uint32_t participant_index = 0;
  uint32_t allocation_position = 0;
  uint64_t base = 0;
  uint64_t scale = 0;
  MINITX_FIELDS(item_position, data_offset, width, participant_index, allocation_position, base,
                scale)
};

struct ParticipantToken {
  NodeId node_id = 0;
  Token token = 0;
  MINITX_FIELDS(node_id, token)
};
using ParticipantList = absl::InlinedVector<ParticipantToken, 3>;

// The client knows the outcome of each of its attempts on the receiving node below
// `end_sequence`, except those in `open_sequences` (S5).
struct Confirmation {
  static constexpr MessageType kType = 16;
  uint64_t end_sequence = 0;
  std::vector<uint64_t> open_sequences;  // Ascending.
  MINITX_COMPACT_FIELDS(end_sequence, open_sequences)
};

// Primary to client or peer: the answer to Hello.
struct Welcome {
  static constexpr MessageType kType = 17;
  Token token = 0;
  FailureLogSummary failure_log;
  Lsn persisted_lsn = 0;
  // Random, and constant while the primary serves. Two values for one ballot show that the node and
  // the managers were reverted together, and have used the ballot again (S14).
  uint64_t term_id = 0;
  uint64_t persistence_proof = 0;  // For persisted_lsn; see PersistenceProver.
  uint64_t position_proof = 0;
  uint64_t max_request_bytes = 0;  // The primary's max_buffer_bytes, or 0 if every request fits.
  MINITX_COMPACT_FIELDS(token, failure_log, persisted_lsn, term_id, persistence_proof,
                        position_proof, max_request_bytes)
};

// Primary to client: the followers that can confirm a read on this node alone (S13).
struct VoterSet {
  static constexpr MessageType kType = 80;
  uint64_t id = 0;  // A digest of `quorum`, or 0 if only the primary can confirm reads.
  Quorum quorum;
  MINITX_FIELDS(id, quorum)
};

struct NodeAddress {
  NodeId node_id = 0;
  uint64_t offset = 0;
  // NOLINTNEXTLINE(modernize-use-nullptr): clang-tidy 14 flags the implicit comparison with 0.
  auto operator<=>(const NodeAddress&) const = default;
  MINITX_FIELDS(node_id, offset)
};

// What a Prepare does to the reservation that its client and its start time name.
enum class ReservationStep : uint8_t {
  kNone,
  // The next three steps have one participant, and run after a wait in `reservation_queue`.
  kWait,
  kAcquire,        // Reserves the byte at that address, and the compare items.
  kAcquireAndUse,  // Likewise, but the reservation ends unless a compare fails.
  kExtend,         // Reserves the read items at once.
  kUse,            // Ends the reservation.
};

constexpr bool is_queued_step(ReservationStep step) {
  return step == ReservationStep::kWait || step == ReservationStep::kAcquire ||
         step == ReservationStep::kAcquireAndUse;
}

// Client to participant. Answered by one Reply. Vote records store this encoding.
struct Prepare {
  static constexpr MessageType kType = 18;
  uint64_t sequence = 0;
  Duration start_time{};
  // Whether any participant has an item that modifies bytes.
  bool is_update = false;
  // Delays the reply until the participant's own point is persisted, or until ExpediteVote.
  bool await_persistence = false;
  // How long a younger waiter lets the other prepares take to arrive before it forces an abort.
  uint32_t arrival_timeout_us = 0;
  ReservationStep reservation_step = ReservationStep::kNone;
  NodeAddress reservation_queue;  // Where the reservation is or was requested.
  // The time that the caller still waits, or 0 if that is longer than this field can hold.
  uint32_t timeout_us = 0;
  Confirmation confirmation;
  ParticipantList participants;  // By node id.
  DependencyVector vector;       // The session's.
  std::vector<PrepareItem> items;
  std::vector<Substitution> substitutions;
  // For a read with one participant: the VoterSet whose ballot tags the client checks (S13), or 0.
  uint64_t checked_voter_set_id = 0;
  // For a queued step: the minitransaction does not change the compared range of the queue.
  bool has_read_only_retry = false;
  // For a queued step: it reserves only the compare items that start at `reservation_queue`.
  bool reserves_only_queue_range = false;
  // The participant may answer Verdict::kReceived, and then runs the prepare only on RunPrepare.
  bool may_defer = false;
  // The call is durable, although await_persistence is false.
  bool is_durable_without_wait = false;
  MINITX_COMPACT_FIELDS(sequence, start_time, timeout_us, await_persistence, confirmation,
                        participants, items, is_update, arrival_timeout_us, vector, substitutions,
                        reservation_step, reservation_queue, checked_voter_set_id,
                        has_read_only_retry, reserves_only_queue_range, may_defer,
                        is_durable_without_wait)

  bool has_queued_step() const { return is_queued_step(reservation_step); }
};

// What the other participants must know of one yes vote.
struct VoteSummary {
  NodeId node_id = 0;
  Lsn lsn = 0;                        // The LSN of the vote record; 0 if there is none.
  std::vector<uint64_t> allocations;  // The results of the allocate items, concatenated.
  MINITX_FIELDS(node_id, lsn, allocations)
};

enum class Verdict : uint8_t {
  kYes,        // The participant holds the locks. The client may still revoke the vote.
  kSealed,     // Likewise, and the vote is irrevocable (S2).
  kCommitted,  // Also the result of a successful minitransaction with one participant.
  kFailed,     // A compare or an allocation failed.
  kAborted,
  kRefused,  // Aborted, for the reason in `refusal_code` and `data`.
  // To a resolver: the prepare is queued or may still arrive. To a client: the node lacks a quorum
  // for its vote.
  kWaiting,
  // To a client: it expired, and its outcomes were dropped (S5). To a resolver: see
  // forced_vote_migration.h.
  kUnknown,
  // Aborted, because an older transaction has reserved the range whose offset `data` encodes.
  kReserved,
  kReceived,  // See Prepare::may_defer. The prepare holds no lock.
};

// Participant to client or resolver: the answer to Prepare and Query.
struct Reply {
  static constexpr MessageType kType = 19;
  AttemptId attempt_id;
  Verdict verdict = Verdict::kAborted;
  StatusCode refusal_code = StatusCode::kOk;
  // For kFailed and kReserved: the queue of a recent reservation of the range, if there was one.
  absl::InlinedVector<NodeAddress, 1> reservation_queues;
  // If `vector` has a higher point of the sender, a Watermark follows once that is persisted.
  Lsn persisted_lsn = 0;
  // For kAborted: the old points that the prepare was waiting for, if any.
  DependencyVector vector;
  // The sender's vote; for kCommitted, every vote, or none if there is one without allocations.
  std::vector<VoteSummary> votes;
  // For kFailed: the positions of the failed items in the Prepare.
  std::vector<uint32_t> failed_positions;
  // The bytes of the read items, or of the failed compare items, concatenated. If it is shorter
  // than those, it is the result of pack_zero_runs.
  Bytes data;
  // To a client whose start times are behind: the highest that the node has seen. Otherwise 0.
  Duration latest_start_time{};
  FailureEpoch failure_epoch = 0;  // The epoch of the sender, for kUnknown to a resolver.
  // 0 for a peer, and if the connection has had this persisted_lsn before.
  uint64_t persistence_proof = 0;
  uint64_t position_proof = 0;
  // For a vote or a commit of an update with several participants: they cover the points of other
  // nodes that `vector` omits, but that the sender could still find in its log after a crash (S17).
  ProvenWatermarks watermarks;
  // Bit i is set if indirect read item i was skipped, so that `data` has no bytes for it.
  uint64_t skipped_reads = 0;
  // The sender has left the confirmation to the client. A voter's LogEnd above `persisted_lsn`
  // must then have one of `batch_digests`, because the sender may have been reverted otherwise.
  bool needs_client_check = false;
  std::vector<uint32_t> batch_digests;
  MINITX_COMPACT_FIELDS(attempt_id, verdict, persisted_lsn, persistence_proof, position_proof,
                        vector, votes, data, failed_positions, refusal_code, reservation_queues,
                        latest_start_time, failure_epoch, watermarks, skipped_reads,
                        needs_client_check, batch_digests)
};

// Returns whether `reply` is a vote or a commit of an update with several participants.
inline bool has_logged_votes(const Reply& reply) {
  return !reply.votes.empty() && reply.votes.front().lsn != 0;
}

// Client or resolver to participant. Not answered.
struct Decision {
  static constexpr MessageType kType = 20;
  AttemptId attempt_id;
  bool is_commit = false;
  DependencyVector vector;
  std::vector<VoteSummary> votes;  // In participant order.
  // They cover the votes and the inherited points that `vector` omits as persisted (S17).
  ProvenWatermarks watermarks;
  MINITX_COMPACT_FIELDS(attempt_id, is_commit, vector, votes, watermarks)
};

enum class QueryMode : uint8_t { kPoll, kSeal, kRevoke };

// Client or resolver to participant. Forces an abort if the participant has not voted.
struct Query {
  static constexpr MessageType kType = 21;
  AttemptId attempt_id;
  Token token = 0;  // The token of the connection on which the receiver gets the prepare.
  QueryMode mode = QueryMode::kPoll;
  Priority waiter_priority;  // For kPoll: the oldest request that the attempt blocks.
  // For kPoll: the prepare may still be on its way, so the query forces no abort.
  bool is_before_arrival_deadline = false;
  MINITX_COMPACT_FIELDS(attempt_id, token, mode, waiter_priority, is_before_arrival_deadline)
};

// Asks for a Watermark once `lsn` is persisted. With LSN 0 it is a liveness probe.
struct Watch {
  static constexpr MessageType kType = 22;
  Lsn lsn = 0;
  MINITX_COMPACT_FIELDS(lsn)
};

struct Watermark {
  static constexpr MessageType kType = 23;
  Lsn persisted_lsn = 0;
  uint64_t persistence_proof = 0;
  uint64_t position_proof = 0;
  MINITX_COMPACT_FIELDS(persisted_lsn, persistence_proof, position_proof)
};

// Participant to client: the attempt's locks block another request.
struct Blocking {
  static constexpr MessageType kType = 24;
  uint64_t sequence = 0;
  MINITX_COMPACT_FIELDS(sequence)
};

// Client to participant: cancels Prepare::await_persistence.
struct ExpediteVote {
  static constexpr MessageType kType = 25;
  uint64_t sequence = 0;
  MINITX_COMPACT_FIELDS(sequence)
};

// Client to participant: every participant has received its prepare. Answered like that prepare.
struct RunPrepare {
  static constexpr MessageType kType = 30;
  uint64_t sequence = 0;
  MINITX_COMPACT_FIELDS(sequence)
};

struct ProgressRequest {
  static constexpr MessageType kType = 26;
  Lsn requester_lsn = 0;  // The sender's last record.
  MINITX_COMPACT_FIELDS(requester_lsn)
};

// Between primaries (S5): each vote of the sender up to `persisted_lsn` has a persisted outcome
// record, except those in `unresolved_lsns`.
struct Progress {
  static constexpr MessageType kType = 27;
  Lsn persisted_lsn = 0;
  std::vector<Lsn> unresolved_lsns;  // Ascending.
  // The sender's last record. A higher vote LSN in a commit that the receiver has logged up to
  // `requester_lsn`, which is that of the request, is false.
  Lsn last_lsn = 0;
  Lsn requester_lsn = 0;
  MINITX_COMPACT_FIELDS(persisted_lsn, unresolved_lsns, last_lsn, requester_lsn)
};

// The client has closed and will ask for no outcome.
struct Disconnect {
  static constexpr MessageType kType = 28;
  MINITX_COMPACT_FIELDS()
};

// Client to primary, for monitoring: a session got a rollback notice because this node lost the end
// of its log. The node cannot know that by itself.
struct RollbackReport {
  static constexpr MessageType kType = 39;
  MINITX_COMPACT_FIELDS()
};

// With fewer participants, they watch each other's points at once, which is a round trip faster.
inline constexpr size_t kMinAnnouncedParticipantCount = 4;

// Client to the participants of a commit with at least kMinAnnouncedParticipantCount: watermarks
// that cover all its points.
struct DurableNotice {
  static constexpr MessageType kType = 29;
  ProvenWatermarks watermarks;
  MINITX_COMPACT_FIELDS(watermarks)
};

}  // namespace minitx
