#include "backup/vote_tracker.h"

#include "backup/discarding_image.h"
#include "base/errors.h"
#include "node/node_state.h"

namespace minitx {
namespace {

struct AttemptRecord {
  RecordType type{};
  AttemptId attempt_id;
};

// Returns std::nullopt unless `payload` is the record of a vote, a commit or an abort.
std::optional<AttemptRecord> decode_attempt_record(ByteView payload) {
  RecordPacker packer;
  payload = packer.unpack_record(payload);
  if (VoteCommitRecord record; decode_record(payload, record)) {
    return AttemptRecord{RecordType::kCommit, record.commit.attempt_id};
  }
  std::optional<AttemptRecord> result;
  const auto decode_as = [&](auto record) {
    if (decode_record(payload, record)) result = {record.kType, record.attempt_id};
    return result.has_value();
  };
  std::ignore = decode_as(CommitRecord{}) || decode_as(VoteRecord{}) || decode_as(AbortRecord{});
  return result;
}

}  // namespace

Status VoteTracker::restore_snapshot(NodeId node_id, ByteView snapshot, ByteView* log_state) {
  DiscardingImage image;
  NodeState state(node_id, image);
  MINITX_RETURN_IF_ERROR(state.restore_snapshot(snapshot, log_state));
  for (const auto& [attempt_id, vote] : state.get_open_votes()) open_votes_.insert(attempt_id);
  return {};
}

void VoteTracker::add_copied_record(ByteView record) {
  const std::optional<AttemptRecord> decoded = decode_attempt_record(record);
  if (!decoded) return;
  if (decoded->type == RecordType::kVote) {
    open_votes_.insert(decoded->attempt_id);
  } else {
    open_votes_.erase(decoded->attempt_id);
  }
}

void VoteTracker::start_cut() {
  cut_votes_.clear();
  for (const AttemptId& attempt_id : open_votes_) cut_votes_.emplace(attempt_id, std::nullopt);
  undecided_vote_count_ = cut_votes_.size();
}

void VoteTracker::add_record_after_cut(ByteView record) {
  const std::optional<AttemptRecord> decoded = decode_attempt_record(record);
  if (!decoded || decoded->type == RecordType::kVote) return;
  const auto vote = cut_votes_.find(decoded->attempt_id);
  if (vote == cut_votes_.end() || vote->second.has_value()) return;
  vote->second = decoded->type == RecordType::kCommit;
  --undecided_vote_count_;
}

std::vector<CatalogVote> VoteTracker::list_cut_votes() const {
  std::vector<CatalogVote> votes;
  for (const auto& [attempt_id, is_committed] : cut_votes_) {
    votes.push_back({attempt_id, is_committed.value()});
  }
  return votes;
}

}  // namespace minitx
