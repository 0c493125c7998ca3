// The payloads of a node's log records: a RecordType byte, then the struct. Every change of the
// image is logged as the resulting bytes, so replay over a fuzzy checkpoint is idempotent.
#pragma once

#include <algorithm>
#include <vector>

#include "node/locking/access.h"
#include "protocol/primary_term.h"
#include "protocol/transaction_messages.h"

namespace minitx {

// Marks the types of the compact records. Releases up to 0.2.1 wrote the same structs in the fixed
// encoding, under the type without this flag.
inline constexpr uint8_t kCompactRecordFlag = 0x80;
inline constexpr uint8_t kMaxVersion1RecordType = 12;

enum class RecordType : uint8_t {
  kVote = 1 | kCompactRecordFlag,
  kCommit = 2 | kCompactRecordFlag,
  kAbort = 3,
  kUndo = 4,
  kFailures = 5,
  kWatermarks = 6 | kCompactRecordFlag,
  kPeerProgress = 7 | kCompactRecordFlag,
  kClientArrival = 8,
  kClientConfirmation = 9 | kCompactRecordFlag,
  kClientExpiry = 10,
  kResize = 11,
  kRetirement = 12,
  kPacked = 13 | kCompactRecordFlag,
  kVoteCommit = 14 | kCompactRecordFlag,
  kTerm = 15,
  kRollback = 16,
};

struct ImageWrite {
  uint64_t offset = 0;
  ByteView data;
  MINITX_FIELDS(offset, data)
};

// Reverts one modification without disturbing later ones that do not conflict with it.
struct UndoItem {
  uint64_t offset = 0;
  AccessMode mode = AccessMode::kWrite;
  uint64_t operand = 0;
  // For kMaximize: the integer without this item and without the later speculative ones.
  uint64_t previous_value = 0;
  // For kWrite. An empty mask selects every bit.
  Bytes previous_data;
  Bytes mask;
  MINITX_FIELDS(offset, mode, operand, previous_value, previous_data, mask)
};

// A yes vote in an update with several participants.
struct VoteRecord {
  static constexpr RecordType kType = RecordType::kVote;
  AttemptId attempt_id;
  ByteView prepare;  // The encoded Prepare.
  DependencyVector vector;
  ByteView reads;
  std::vector<uint64_t> allocations;
  MINITX_COMPACT_FIELDS(attempt_id, prepare, vector, reads, allocations)
};

struct CommitRecord {
  static constexpr RecordType kType = RecordType::kCommit;
  AttemptId attempt_id;
  Token token = 0;
  Confirmation confirmation;
  // The points that the commit depends on: on this node (0 if persisted), and on others.
  Lsn local_lsn = 0;
  DependencyVector remote_points;
  std::vector<ImageWrite> writes;
  // Without remote points, only the loss of this record undoes the commit, and only the maximize
  // items are listed.
  std::vector<UndoItem> undo_items;
  ByteView reads;
  std::vector<VoteSummary> votes;  // As in Reply.
  MINITX_COMPACT_FIELDS(attempt_id, token, confirmation, local_lsn, remote_points, writes,
                        undo_items, reads, votes)
};

// A commit that does not repeat the large data of its open vote.
struct VoteCommitRecord {
  static constexpr RecordType kType = RecordType::kVoteCommit;
  CommitRecord commit;
  // The positions of the write items in the vote's Prepare whose data is the resulting bytes.
  // Ascending. `commit.writes` lacks them.
  std::vector<uint32_t> item_positions;
  MINITX_COMPACT_FIELDS(commit, item_positions)
};

// Closes a vote that was aborted, revoked or lost.
struct AbortRecord {
  static constexpr RecordType kType = RecordType::kAbort;
  AttemptId attempt_id;
  MINITX_FIELDS(attempt_id)
};

struct UndoRecord {
  static constexpr RecordType kType = RecordType::kUndo;
  Lsn commit_lsn = 0;
  std::vector<ImageWrite> writes;
  MINITX_FIELDS(commit_lsn, writes)
};

// The client of a speculative commit has reported that it is durable. Only releases up to 0.4.0
// wrote it.
struct RetirementRecord {
  static constexpr RecordType kType = RecordType::kRetirement;
  Lsn retired_lsn = 0;  // The LSN of the commit record.
  MINITX_FIELDS(retired_lsn)
};

// A failure has undone or lost commits of this node.
struct RollbackRecord {
  static constexpr RecordType kType = RecordType::kRollback;
  FailureEpoch epoch = 0;
  MINITX_FIELDS(epoch)
};

struct FailuresRecord {
  static constexpr RecordType kType = RecordType::kFailures;
  FailureEntries failures;
  MINITX_FIELDS(failures)
};

// Points of other nodes that the primary has learned to be persisted.
struct WatermarksRecord {
  static constexpr RecordType kType = RecordType::kWatermarks;
  std::vector<Point> points;
  MINITX_COMPACT_FIELDS(points)
};

// Selects the votes of another node for which no outcome is kept any longer; see Progress.
struct PeerProgress {
  Lsn persisted_lsn = 0;
  std::vector<Lsn> unresolved_lsns;  // Ascending.
  MINITX_COMPACT_FIELDS(persisted_lsn, unresolved_lsns)

  bool is_resolved(Lsn vote_lsn) const {
    return vote_lsn <= persisted_lsn && !std::ranges::binary_search(unresolved_lsns, vote_lsn);
  }
};

struct PeerProgressRecord {
  static constexpr RecordType kType = RecordType::kPeerProgress;
  NodeId node_id = 0;
  PeerProgress progress;
  MINITX_COMPACT_FIELDS(node_id, progress)
};

struct ClientArrivalRecord {
  static constexpr RecordType kType = RecordType::kClientArrival;
  ClientId client_id = 0;
  Token token = 0;
  MINITX_FIELDS(client_id, token)
};

struct ClientConfirmationRecord {
  static constexpr RecordType kType = RecordType::kClientConfirmation;
  ClientId client_id = 0;
  Confirmation confirmation;
  MINITX_COMPACT_FIELDS(client_id, confirmation)
};

struct ClientExpiryRecord {
  static constexpr RecordType kType = RecordType::kClientExpiry;
  ClientId client_id = 0;
  MINITX_FIELDS(client_id)
};

struct ResizeRecord {
  static constexpr RecordType kType = RecordType::kResize;
  uint64_t size_bytes = 0;
  MINITX_FIELDS(size_bytes)
};

// The record that starts a ballot. Releases up to 0.3.0 left its payload empty.
struct TermRecord {
  static constexpr RecordType kType = RecordType::kTerm;
  PrimaryTerm term;
  MINITX_FIELDS(term)
};

// Stands for the payload of a vote or a commit that has runs of zeros; see RecordPacker.
struct PackedRecord {
  static constexpr RecordType kType = RecordType::kPacked;
  uint32_t payload_bytes = 0;
  ByteView packed_payload;
  MINITX_COMPACT_FIELDS(payload_bytes, packed_payload)
};

// Returns false unless `payload` is a well-formed Record, in either encoding.
template <typename Record>
[[nodiscard]] bool decode_record(ByteView payload, Record& record) {
  const auto type = static_cast<uint8_t>(Record::kType);
  static_assert(codec::CompactStruct<Record> == ((type & kCompactRecordFlag) != 0));
  if (payload.empty()) return false;
  const auto stored_type = static_cast<uint8_t>(payload.front());
  if (stored_type == type) return decode_into(payload.substr(1), record);
  const bool is_version1_type = stored_type <= kMaxVersion1RecordType;
  Decoder decoder(payload.substr(1));
  return is_version1_type && stored_type == (type & ~kCompactRecordFlag) &&
         decoder.read_fixed(record) && decoder.get_remainder().empty();
}

}  // namespace minitx
