// The applied commits that depend on unpersisted points of other nodes.
#pragma once

#include <absl/container/btree_map.h>
#include <absl/functional/function_ref.h>

#include <memory>
#include <vector>

#include "node/locking/access_merging.h"
#include "node/locking/range_index.h"
#include "node/state/records.h"
#include "protocol/point_waiters.h"

namespace minitx {

// Another node's crash can undo such a commit, so it keeps its undo items, and conflicting
// requests inherit its points (S7). It is retired once those points are persisted.
class SpeculativeCommits {
 public:
  struct Commit {
    Lsn lsn = 0;  // The LSN of the commit record.
    AttemptId attempt_id;
    DependencyVector remote_points;
    std::vector<UndoItem> undo_items;
    MINITX_FIELDS(lsn, attempt_id, remote_points, undo_items)
  };

  explicit SpeculativeCommits(const DurabilityTable& durability) : durability_(durability) {}

  // Precondition: commits are added in LSN order.
  void add_commit(Commit commit);
  // Retires the commits that the persisted LSN of `node_id` has made durable.
  void retire_commits(NodeId node_id);
  // Retires one commit that is known to be durable. Does nothing if it is not speculative.
  void retire_commit(Lsn lsn);
  // Calls `revert_item` with the commit's undo items, newest first, and removes the commit.
  // Precondition: every later commit that conflicts with it has been removed.
  void remove_lost_commit(Lsn lsn, absl::FunctionRef<void(const UndoItem&)> revert_item);

  // Merges into `vector` the points of the commits that conflict with `accesses`.
  void inherit_points(std::span<const Access> accesses, DependencyVector& vector) const;
  // Sets the bits with a speculative writer in `window`, which lies inside one bucket.
  void mark_written_bits(uint64_t window_offset, std::span<uint8_t> window) const {
    index_.mark_bits(window_offset, window);
  }

  const Commit* find_commit(Lsn lsn) const;
  // In LSN order.
  std::vector<const Commit*> get_commits() const;
  size_t get_commit_count() const { return entries_.size(); }
  size_t get_retained_bytes() const { return retained_bytes_; }
  // One message can retire or undo all commits in one step. These return about the size of their
  // undo records, and the CPU time of that step as the size of a plain update that takes as long.
  size_t get_undo_record_bytes() const;
  size_t get_step_bytes() const;

 private:
  // Either all the maximize items of one integer in a commit, in order, or an access of its others.
  struct Change {
    const Commit* commit;
    Access access;
    absl::InlinedVector<UndoItem*, 1> maximize_items;
  };
  struct Entry {
    Commit commit;
    std::vector<Change> changes;
    AccessMasks access_masks{};
    size_t retained_bytes = 0;
  };

  // Returns false if no point of `commit` is left to wait for.
  bool await_next_point(Commit& commit);
  // Precondition: the commit is not in waiters_.
  void erase_durable_entry(const Entry& entry);
  void erase_entry(const Entry& entry);
  static void collect_changes(Entry& entry);
  void keep_maximum(const Change& change);
  void exclude_maximum(const Change& change);

  const DurabilityTable& durability_;
  absl::btree_map<Lsn, std::unique_ptr<Entry>> entries_;
  RangeIndex<Change> index_;
  // Each commit waits for its first remote point.
  PointWaiters<Lsn> waiters_;
  size_t retained_bytes_ = 0;
  size_t undo_item_count_ = 0;
  size_t undo_data_bytes_ = 0;
};

Access get_undo_access(const UndoItem& item);

}  // namespace minitx
