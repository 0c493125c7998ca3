#include "node/node_state.h"

#include <algorithm>

#include "base/errors.h"
#include "base/sorted_keys.h"
#include "node/state/prepare_validation.h"
#include "node/state/version1_votes.h"
#include "node/state/vote_writes.h"

namespace minitx {
namespace {

// The version of the snapshot. Version 3 lacks the log state at its end, version 2 also the terms
// and the rollback epoch, and version 1 also encodes the open votes differently.
constexpr uint16_t kStateFormatVersion = 4;

// Has the encoding of `*value`.
template <typename Value>
struct EncodedReference {
  const Value* value;
  auto get_fields() const { return value->get_fields(); }
};

// With EncodedReference as `Element`, the encoder makes the only copy of the large data.
template <template <typename> class Element>
struct BasicSnapshot {
  uint64_t image_bytes = 0;
  FailureEntries failures;
  std::vector<Lsn> persisted_lsns;
  std::vector<Element<NodeState::OpenVote>> open_votes;
  std::vector<Element<SpeculativeCommits::Commit>> speculative_commits;
  OutcomeSnapshot outcomes;
  MINITX_FIELDS(image_bytes, failures, persisted_lsns, open_votes, speculative_commits, outcomes)
};
using Snapshot = BasicSnapshot<std::type_identity_t>;

template <typename Elements>
bool has_valid_node_ids(const Elements& elements) {
  return std::all_of(elements.begin(), elements.end(),
                     [](const auto& element) { return element.node_id < kMaxNodeCount; });
}

}  // namespace

void NodeState::add_open_vote(const AttemptId& attempt_id, OpenVote vote) {
  OpenVote& entry = open_votes_[attempt_id];
  open_vote_bytes_ = open_vote_bytes_ - entry.record.size() + vote.record.size();
  entry = std::move(vote);
}

void NodeState::remove_open_vote(const AttemptId& attempt_id) {
  const auto found = open_votes_.find(attempt_id);
  if (found == open_votes_.end()) return;
  open_vote_bytes_ -= found->second.record.size();
  open_votes_.erase(found);
}

void NodeState::update_tables(Lsn lsn, const VoteRecord& record) {
  add_open_vote(record.attempt_id, {lsn, encode(record)});
}

void NodeState::update_tables(Lsn lsn, CommitRecord& record) {
  if (record.votes.size() > 1) remove_open_vote(record.attempt_id);
  outcomes_.add_outcome(lsn, record);
  if (!record.remote_points.empty() || !record.undo_items.empty()) {
    speculative_commits_.add_commit(
        {lsn, record.attempt_id, record.remote_points, std::move(record.undo_items)});
  }
}

void NodeState::update_tables(Lsn /*lsn*/, const AbortRecord& record) {
  remove_open_vote(record.attempt_id);
}

void NodeState::update_tables(Lsn /*lsn*/, const FailuresRecord& record) {
  durability_.append_failure_entries(record.failures.entries);
  for (const FailureEntry& entry : record.failures.entries) {
    speculative_commits_.retire_commits(entry.node_id);
  }
}

void NodeState::update_tables(Lsn /*lsn*/, const WatermarksRecord& record) {
  for (const Point& point : record.points) advance_persisted_lsn(point.node_id, point.lsn);
}

void NodeState::update_tables(Lsn /*lsn*/, const PeerProgressRecord& record) {
  outcomes_.apply_peer_progress(record.node_id, record.progress);
}

void NodeState::update_tables(Lsn /*lsn*/, const ClientArrivalRecord& record) {
  outcomes_.add_client(record.client_id, record.token);
}

void NodeState::update_tables(Lsn /*lsn*/, const ClientConfirmationRecord& record) {
  outcomes_.confirm_outcomes(record.client_id, record.confirmation);
}

void NodeState::update_tables(Lsn /*lsn*/, const ClientExpiryRecord& record) {
  outcomes_.expire_client(record.client_id);
}

void NodeState::update_tables(Lsn /*lsn*/, const ResizeRecord& record) {
  image_.grow(record.size_bytes);
}

void NodeState::update_tables(Lsn /*lsn*/, const RetirementRecord& record) {
  speculative_commits_.retire_commit(record.retired_lsn);
}

void NodeState::update_tables(Lsn /*lsn*/, const RollbackRecord& record) {
  last_rollback_epoch_ = record.epoch;
}

void NodeState::remove_lost_commit(Lsn commit_lsn,
                                   absl::FunctionRef<void(const UndoItem&)> revert_item) {
  outcomes_.remove_outcome(speculative_commits_.find_commit(commit_lsn)->attempt_id);
  speculative_commits_.remove_lost_commit(commit_lsn, revert_item);
}

bool NodeState::advance_persisted_lsn(NodeId node_id, Lsn lsn) {
  if (!durability_.advance_persisted_lsn(node_id, lsn)) return false;
  speculative_commits_.retire_commits(node_id);
  return true;
}

Lsn NodeState::get_known_persisted_lsn(NodeId node_id) const {
  const Lsn lsn = durability_.get_persisted_lsn(node_id);
  const FailureEntry* entry = get_failure_log().find_latest_entry(node_id);
  return entry != nullptr && get_lsn_index(lsn) == 0 ? entry->end_lsn : lsn;
}

Lsn NodeState::find_durable_vote_lsn(NodeId node_id) const {
  if (node_id >= outcomes_.get_pending_votes().size()) return 0;
  const std::vector<PendingVote>& votes = outcomes_.get_pending_votes()[node_id];
  const auto found = std::find_if(votes.rbegin(), votes.rend(), [this](const PendingVote& vote) {
    const Lsn commit_lsn = outcomes_.find_peer_commit_lsn(vote.attempt_id);
    return speculative_commits_.find_commit(commit_lsn) == nullptr;
  });
  return found == votes.rend() ? 0 : found->lsn;
}

std::vector<const NodeState::OpenVote*> NodeState::list_open_votes() const {
  std::vector<const OpenVote*> votes;
  for (const AttemptId& id : get_sorted_keys(open_votes_)) votes.push_back(&open_votes_.at(id));
  return votes;
}

bool NodeState::is_valid_range(uint64_t offset, uint64_t length) const {
  return length > 0 && offset <= image_.get_size() && length <= image_.get_size() - offset;
}

bool NodeState::is_valid_commit(const DependencyVector& remote_points,
                                const std::vector<UndoItem>& undo_items) const {
  return has_valid_node_ids(remote_points) &&
         std::all_of(undo_items.begin(), undo_items.end(), [this](const UndoItem& item) {
           const Access access = get_undo_access(item);
           return item.mode != AccessMode::kRead && item.mode <= AccessMode::kMaximize &&
                  is_valid_range(access.offset, access.length) &&
                  (item.mask.empty() || item.mask.size() == access.length);
         });
}

template <typename Record>
bool NodeState::is_valid_record(const Record& record) {
  if constexpr (requires { record.writes; }) {
    for (const ImageWrite& write : record.writes) {
      if (!is_valid_range(write.offset, write.data.size())) return false;
    }
  }
  if constexpr (Record::kType == RecordType::kCommit) {
    return has_valid_node_ids(record.votes) &&
           is_valid_commit(record.remote_points, record.undo_items);
  } else if constexpr (Record::kType == RecordType::kVote) {
    return is_valid_vote(record, node_id_, image_.get_size(), durability_, replayed_prepare_);
  } else if constexpr (Record::kType == RecordType::kUndo) {
    return speculative_commits_.find_commit(record.commit_lsn) != nullptr;
  } else if constexpr (Record::kType == RecordType::kFailures) {
    const FailureEntries& failures = record.failures;
    return failures.start_epoch == get_failure_log().get_epoch() &&
           get_failure_log().find_missing_entries(failures.start_epoch, failures.entries).ok();
  } else if constexpr (Record::kType == RecordType::kWatermarks) {
    return has_valid_node_ids(record.points);
  } else if constexpr (Record::kType == RecordType::kResize) {
    return record.size_bytes <= kMaxNodeBytes;
  }
  return true;
}

template <typename Record>
bool NodeState::replay_record(Lsn lsn, ByteView payload, Record& record) {
  return decode_record(payload, record) && replay_decoded_record(lsn, record);
}

bool NodeState::replay_ballot_start(Lsn lsn, ByteView payload) {
  if (payload.empty()) return true;
  TermRecord record;
  if (!decode_record(payload, record) || record.term.ballot != get_lsn_ballot(lsn)) return false;
  terms_.push_back(record.term);
  return true;
}

bool NodeState::replay_vote_commit(Lsn lsn, ByteView payload) {
  if (!decode_record(payload, replayed_commit_)) return false;
  const auto vote = open_votes_.find(replayed_commit_.commit.attempt_id);
  return vote != open_votes_.end() &&
         restore_vote_writes(vote->second.record, replayed_prepare_, replayed_commit_) &&
         replay_decoded_record(lsn, replayed_commit_.commit);
}

template <typename Record>
bool NodeState::replay_decoded_record(Lsn lsn, Record& record) {
  if constexpr (Record::kType == RecordType::kCommit) {
    if (speculative_commits_.find_commit(lsn) != nullptr) return false;
    // The cache misses then overlap each other and the validation.
    outcomes_.prefetch_client(record.attempt_id.client_id);
    for (const ImageWrite& write : record.writes)
      image_.prefetch_range(write.offset, write.data.size());
  }
  if (!is_valid_record(record)) return false;
  if constexpr (requires { record.writes; }) {
    for (const ImageWrite& write : record.writes) image_.write(write.offset, write.data);
  }
  if constexpr (requires { record.remote_points; }) reset_origin_times(record.remote_points);
  if constexpr (requires { record.commit_lsn; }) {
    remove_lost_commit(record.commit_lsn, [](const UndoItem&) {});
  } else {
    update_tables(lsn, record);
  }
  return true;
}

Status NodeState::apply_record(Lsn lsn, ByteView payload) {
  payload = packer_.unpack_record(payload);
  const auto replay_as = [&](auto&& record) { return replay_record(lsn, payload, record); };
  const int type = payload.empty() ? 0 : static_cast<uint8_t>(payload.front());
  if (get_lsn_index(lsn) == 0) {
    if (replay_ballot_start(lsn, payload)) return {};
  } else if (type == (static_cast<int>(RecordType::kVote) & ~kCompactRecordFlag)) {
    if (const std::optional<Bytes> vote = convert_version1_vote(payload.substr(1))) {
      return apply_record(lsn, encode(VoteRecord::kType) + *vote);
    }
  } else if (replay_as(replayed_commit_.commit) || replay_as(VoteRecord{}) ||
             replay_vote_commit(lsn, payload) || replay_as(AbortRecord{}) ||
             replay_as(WatermarksRecord{}) || replay_as(PeerProgressRecord{}) ||
             replay_as(UndoRecord{}) || replay_as(FailuresRecord{}) ||
             replay_as(ClientArrivalRecord{}) || replay_as(ClientConfirmationRecord{}) ||
             replay_as(ClientExpiryRecord{}) || replay_as(ResizeRecord{}) ||
             replay_as(RetirementRecord{}) || replay_as(RollbackRecord{})) {
    return {};
  }
  return make_error(StatusCode::kCorruption,
                    "malformed log record: ballot={} index={} type={} payload_bytes={}",
                    get_lsn_ballot(lsn), get_lsn_index(lsn), type, payload.size());
}

Bytes NodeState::serialize_snapshot(ByteView log_state) const {
  const std::span<const FailureEntry> entries = get_failure_log().get_entries_after(0);
  BasicSnapshot<EncodedReference> snapshot{.image_bytes = image_.get_size(),
                                           .failures = {0, {entries.begin(), entries.end()}},
                                           .persisted_lsns = durability_.get_persisted_lsns(),
                                           .outcomes = outcomes_.make_snapshot()};
  // The proof of a data loss outlives the log. A lower persisted LSN is always safe.
  for (const auto& [node_id, lsn] : durability_.get_data_losses()) {
    snapshot.persisted_lsns[node_id] = lsn;
  }
  for (const OpenVote* vote : list_open_votes()) snapshot.open_votes.push_back({vote});
  for (const SpeculativeCommits::Commit* commit : speculative_commits_.get_commits()) {
    snapshot.speculative_commits.push_back({commit});
  }
  return encode(kStateFormatVersion, snapshot, terms_, last_rollback_epoch_, log_state);
}

Status NodeState::restore_snapshot(ByteView encoded_snapshot, ByteView* log_state) {
  Decoder decoder(encoded_snapshot);
  uint16_t version = 0;
  if (decoder.read(version) && (version == 0 || version > kStateFormatVersion)) {
    return make_error(StatusCode::kFailedPrecondition,
                      "unsupported node state format: version={} max_supported_version={}", version,
                      kStateFormatVersion);
  }
  Status malformed = make_error(StatusCode::kCorruption, "malformed node state: snapshot_bytes={}",
                                encoded_snapshot.size());
  Snapshot snapshot;
  ByteView stored_log_state;
  if (!decoder.read(snapshot) ||
      (version >= 3 && !(decoder.read(terms_) && decoder.read(last_rollback_epoch_))) ||
      (version >= 4 && !decoder.read(stored_log_state)) || !decoder.get_remainder().empty() ||
      snapshot.image_bytes > kMaxNodeBytes || snapshot.persisted_lsns.size() > kMaxNodeCount ||
      !is_valid_record(FailuresRecord{snapshot.failures}) ||
      !outcomes_.restore_snapshot(snapshot.outcomes)) {
    return malformed;
  }
  if (log_state != nullptr) *log_state = stored_log_state;
  image_.grow(snapshot.image_bytes);
  durability_.append_failure_entries(snapshot.failures.entries);
  for (NodeId node_id = 0; node_id < snapshot.persisted_lsns.size(); ++node_id) {
    durability_.advance_persisted_lsn(node_id, snapshot.persisted_lsns[node_id]);
  }
  for (OpenVote& vote : snapshot.open_votes) {
    if (version == 1) vote.record = convert_version1_vote(vote.record).value_or(Bytes());
    const std::optional<VoteRecord> record = decode<VoteRecord>(vote.record);
    if (!record || !is_valid_record(*record)) return malformed;
    add_open_vote(record->attempt_id, std::move(vote));
  }
  Lsn previous_lsn = 0;
  for (SpeculativeCommits::Commit& commit : snapshot.speculative_commits) {
    if (commit.lsn <= std::exchange(previous_lsn, commit.lsn) ||
        !is_valid_commit(commit.remote_points, commit.undo_items)) {
      return malformed;
    }
    reset_origin_times(commit.remote_points);
    speculative_commits_.add_commit(std::move(commit));
  }
  return {};
}

}  // namespace minitx
