// The replicated state of a memory node: a deterministic function of its log.
#pragma once

#include <absl/container/flat_hash_map.h>

#include "node/state/outcome_table.h"
#include "node/state/record_packer.h"
#include "node/state/records.h"
#include "node/state/speculative_commits.h"
#include "storage/image.h"

namespace minitx {

// Followers and recovery pass encoded records to apply_record. The primary changes the image
// itself, and passes each record that it appends to update_tables.
class NodeState {
 public:
  struct OpenVote {
    Lsn lsn = 0;
    Bytes record;  // The encoded VoteRecord.
    MINITX_FIELDS(lsn, record)
  };

  NodeState(NodeId node_id, Image& image)
      : node_id_(node_id), image_(image), speculative_commits_(durability_), outcomes_(node_id) {}

  // Fails with kCorruption if `payload` is malformed. Never reads the image.
  Status apply_record(Lsn lsn, ByteView payload);

  // Everything but the bytes of the image. The snapshot also carries the opaque `log_state`.
  Bytes serialize_snapshot(ByteView log_state = {}) const;
  // Points `log_state`, if given, into the snapshot. Precondition: no record has been applied.
  Status restore_snapshot(ByteView encoded_snapshot, ByteView* log_state = nullptr);

  void update_tables(Lsn lsn, const VoteRecord& record);
  // Takes the record's undo items.
  void update_tables(Lsn lsn, CommitRecord& record);
  void update_tables(Lsn lsn, const AbortRecord& record);
  void update_tables(Lsn lsn, const FailuresRecord& record);
  void update_tables(Lsn lsn, const WatermarksRecord& record);
  void update_tables(Lsn lsn, const PeerProgressRecord& record);
  void update_tables(Lsn lsn, const ClientArrivalRecord& record);
  void update_tables(Lsn lsn, const ClientConfirmationRecord& record);
  void update_tables(Lsn lsn, const ClientExpiryRecord& record);
  void update_tables(Lsn lsn, const ResizeRecord& record);
  void update_tables(Lsn lsn, const RetirementRecord& record);
  void update_tables(Lsn lsn, const RollbackRecord& record);
  // The table update of an UndoRecord; see SpeculativeCommits::remove_lost_commit.
  void remove_lost_commit(Lsn commit_lsn, absl::FunctionRef<void(const UndoItem&)> revert_item);
  // Returns whether `lsn` exceeds the known LSN. The primary may call this before it logs the LSN.
  bool advance_persisted_lsn(NodeId node_id, Lsn lsn);

  Image& get_image() { return image_; }
  const DurabilityTable& get_durability() const { return durability_; }
  const FailureLog& get_failure_log() const { return durability_.get_failure_log(); }
  // The terms of the log, in ballot order. Omits those of releases up to 0.3.0.
  const std::vector<PrimaryTerm>& get_terms() const { return terms_; }
  FailureEpoch get_last_rollback_epoch() const { return last_rollback_epoch_; }
  // Returns the highest record of `node_id` known to be persisted that does not start a ballot.
  Lsn get_known_persisted_lsn(NodeId node_id) const;
  // Returns the highest vote of `node_id` in a kept commit that is durable, or 0. That vote is
  // persisted too, although releases up to 0.4.0 logged no watermark for it.
  Lsn find_durable_vote_lsn(NodeId node_id) const;
  const absl::flat_hash_map<AttemptId, OpenVote>& get_open_votes() const { return open_votes_; }
  // In the order of their attempt ids.
  std::vector<const OpenVote*> list_open_votes() const;
  const SpeculativeCommits& get_speculative_commits() const { return speculative_commits_; }
  const OutcomeTable& get_outcomes() const { return outcomes_; }
  // The memory of the outcomes, the open votes and the undo items, which every snapshot copies.
  size_t get_retained_bytes() const {
    return outcomes_.get_retained_bytes() + open_vote_bytes_ +
           speculative_commits_.get_retained_bytes();
  }

 private:
  void add_open_vote(const AttemptId& attempt_id, OpenVote vote);
  void remove_open_vote(const AttemptId& attempt_id);
  template <typename Record>
  bool replay_record(Lsn lsn, ByteView payload, Record& record);
  bool replay_ballot_start(Lsn lsn, ByteView payload);
  bool replay_vote_commit(Lsn lsn, ByteView payload);
  template <typename Record>
  bool replay_decoded_record(Lsn lsn, Record& record);
  bool is_valid_range(uint64_t offset, uint64_t length) const;
  bool is_valid_commit(const DependencyVector& remote_points,
                       const std::vector<UndoItem>& undo_items) const;
  template <typename Record>
  bool is_valid_record(const Record& record);

  const NodeId node_id_;
  Image& image_;
  DurabilityTable durability_{&FailureLog::requires_undo};
  absl::flat_hash_map<AttemptId, OpenVote> open_votes_;
  size_t open_vote_bytes_ = 0;
  SpeculativeCommits speculative_commits_;
  OutcomeTable outcomes_;
  FailureEpoch last_rollback_epoch_ = 0;
  std::vector<PrimaryTerm> terms_;
  // Reused for their capacity.
  VoteCommitRecord replayed_commit_;
  Prepare replayed_prepare_;
  RecordPacker packer_;
};

}  // namespace minitx
