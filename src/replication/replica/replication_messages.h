// Messages of ConnectionPurpose::kReplication. The primary connects, with compute_primary_id as
// sender_id. docs/replication.md describes the exchange:
//
//   primary                          follower
//   Lead                       ->    truncates what diverges
//                              <-    Follow
//   BeginCopy, Append (pieces) ->    only if the log after that point does not suffice or differs
//                              <-    Follow
//   BeginLog, Append (batches) ->
//                              <-    AppendReply
#pragma once

#include <string>
#include <vector>

#include "control/control_messages.h"
#include "control/log_position.h"
#include "env/scheduler.h"
#include "protocol/handshake.h"
#include "protocol/primary_term.h"

namespace minitx {

// Has the ballot in its low 32 bits. Two addresses may lead to one process, which must not count
// as two followers.
inline uint64_t compute_primary_id(Ballot ballot, const std::string& follower_address) {
  return XXH3_64bits(follower_address.data(), follower_address.size()) << 32 | ballot;
}

struct Lead {
  static constexpr MessageType kType = 64;
  std::string primary_address;
  // Log::get_ballot_ends() of the primary.
  std::vector<Lsn> ballot_ends;
  std::vector<PrimaryTerm> terms;
  MINITX_FIELDS(primary_address, ballot_ends, terms)
};

// By its LSNs, the follower's log is a prefix of the primary's. The primary compares the digests.
struct Follow {
  static constexpr MessageType kType = 65;
  LogPosition last_position;
  LogPosition persisted_position;
  uint64_t incarnation = 0;  // See make_ballot_tag.
  // The follower's data is damaged, so it needs the checkpoint whatever its log is.
  bool needs_copy = false;
  bool is_log_full = false;  // See LocalCopy.
  // The follower counts in elections, also while it receives a copy and so acknowledges no record.
  bool is_voter = false;
  Generation generation;
  MINITX_FIELDS(last_position, persisted_position, incarnation, needs_copy, is_log_full, is_voter,
                generation)
};

struct BeginCopy {
  static constexpr MessageType kType = 66;
  uint64_t total_bytes = 0;
  // The follower has appended other records than the primary has, after a revert of its memory.
  bool is_forked = false;
  MINITX_FIELDS(total_bytes, is_forked)
};

struct BeginLog {
  static constexpr MessageType kType = 67;
  // A recovering follower becomes a voter once it has synced this LSN (S14).
  Lsn rejoin_lsn = 0;
  MINITX_FIELDS(rejoin_lsn)
};

enum class AppendKind : uint8_t {
  kHeartbeat,
  kFragment,         // The next Append that is not a heartbeat continues `data`.
  kBatch,            // `data` is one whole batch.
  kCheckpointPiece,  // `data` is one whole piece.
  kReadRound,        // A heartbeat that the follower's proxy may answer.
  // Ends a batch or a piece. Like that of kFragment, `data` may start inside an application's
  // bytes.
  kLastFragment,
};

struct Append {
  static constexpr MessageType kType = 68;
  AppendKind kind = AppendKind::kHeartbeat;
  // A reply waits for the follower to have the batch in memory, synced or not.
  bool awaits_receipt = false;
  // A reply waits for the follower to submit its log (Log::submit_records).
  bool awaits_submission = false;
  // On the primary's clock.
  TimePoint send_time;
  // The primary may be silent this much longer than primary_timeout, because of a large request.
  Duration extra_timeout{};
  // The number of messages received from the follower. Its growth shows that both directions work.
  uint64_t received_count = 0;
  // Grows after each pass that has reads to confirm.
  uint64_t read_round = 0;
  Duration round_trip_time{};
  Lsn persisted_lsn = 0;
  // Some follower needs the log after this LSN, also from the next primary.
  Lsn retained_lsn = 0;
  bool requests_hand_over = false;  // See Report.
  // Of a batch: the digest of the record before it.
  LogDigest previous_digest = 0;
  // Of a read round: the last record that the primary has sent on this connection.
  Lsn sent_lsn = 0;
  // Grows with each Append of the connection. Only a primary with reverted memory repeats one.
  uint64_t sequence_number = 0;
  ByteView data;
  MINITX_COMPACT_FIELDS(kind, awaits_receipt, awaits_submission, send_time, extra_timeout,
                        received_count, read_round, round_trip_time, persisted_lsn, retained_lsn,
                        requests_hand_over, previous_digest, sent_lsn, sequence_number, data)
};

// Detects, on one connection, a primary that has forgotten an Append.
class RevertDetector {
 public:
  // Returns false from the first Append on that repeats a sequence number.
  bool check_append(const Append& append) {
    has_repetition_ |= last_number_ != 0 && append.sequence_number <= last_number_;
    last_number_ = append.sequence_number;
    return !has_repetition_;
  }

 private:
  uint64_t last_number_ = 0;
  bool has_repetition_ = false;
};

struct AppendReply {
  static constexpr MessageType kType = 69;
  // The send_time of a recent Append, and the time since its arrival.
  TimePoint append_send_time;
  Duration hold_time{};
  uint64_t read_round = 0;
  Lsn received_lsn = 0;
  Lsn submitted_lsn = 0;  // See Log. May be 0 if it equals synced_lsn.
  Lsn synced_lsn = 0;
  // Of the checkpoint pieces since BeginCopy.
  uint64_t written_piece_count = 0;
  bool is_voter = false;
  bool is_disk_healthy = false;
  Duration latest_sync_latency{};
  bool is_log_full = false;  // See LocalCopy.
  // The disk is full, and holds both the old data and a part of the copy.
  bool lacks_space_for_copy = false;
  bool is_primary_monitored = false;  // See PrimaryDetector.
  uint64_t incarnation = 0;           // See make_ballot_tag.
  // The follower needs no further batch, and waits for the primary to close the connection.
  bool is_exiting = false;
  MINITX_COMPACT_FIELDS(append_send_time, hold_time, read_round, received_lsn, submitted_lsn,
                        synced_lsn, written_piece_count, is_voter, is_disk_healthy,
                        latest_sync_latency, is_log_full, lacks_space_for_copy,
                        is_primary_monitored, incarnation, is_exiting)
};

// The follower knows a ballot above the primary's.
struct Depose {
  static constexpr MessageType kType = 71;
  Ballot ballot = 0;
  MINITX_FIELDS(ballot)
};

// The other replicas are a current majority, so the follower may erase its data to get space for
// the copy.
struct DiscardOldData {
  static constexpr MessageType kType = 72;
  MINITX_FIELDS()
};

}  // namespace minitx
