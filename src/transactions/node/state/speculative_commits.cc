#include "node/state/speculative_commits.h"

namespace minitx {
namespace {

// The size of a write in an undo record, without its data.
constexpr size_t kUndoWriteBytes = 8;
// The removal of an undo item from the index takes as long as an update of this many bytes.
constexpr size_t kItemCostBytes = 128;

}  // namespace

size_t SpeculativeCommits::get_undo_record_bytes() const {
  return undo_data_bytes_ + undo_item_count_ * kUndoWriteBytes;
}

size_t SpeculativeCommits::get_step_bytes() const {
  return undo_data_bytes_ + undo_item_count_ * kItemCostBytes;
}

Access get_undo_access(const UndoItem& item) {
  const size_t length =
      item.mode == AccessMode::kWrite ? item.previous_data.size() : sizeof(uint64_t);
  return {item.offset, static_cast<uint32_t>(length), item.mode,
          item.mask.empty() ? nullptr : item.mask.data()};
}

void SpeculativeCommits::collect_changes(Entry& entry) {
  AccessList accesses;
  accesses.reserve(entry.commit.undo_items.size());
  absl::flat_hash_map<uint64_t, size_t> change_indexes;  // By the offset of a maximized integer.
  entry.changes.reserve(entry.commit.undo_items.size());
  for (UndoItem& item : entry.commit.undo_items) {
    if (item.mode != AccessMode::kMaximize) {
      accesses.push_back(get_undo_access(item));
      continue;
    }
    const auto [found, is_new] = change_indexes.emplace(item.offset, entry.changes.size());
    if (is_new) entry.changes.push_back({&entry.commit, get_undo_access(item), {}});
    entry.changes[found->second].maximize_items.push_back(&item);
  }
  merge_accesses(accesses, entry.access_masks);
  for (const Access& access : accesses) entry.changes.push_back({&entry.commit, access, {}});
}

void SpeculativeCommits::add_commit(Commit commit) {
  const bool is_speculative = await_next_point(commit);
  if (!is_speculative && entries_.empty()) return;
  auto entry = std::make_unique<Entry>(Entry{std::move(commit), {}});
  collect_changes(*entry);
  if (!is_speculative) {
    for (const Change& change : entry->changes) keep_maximum(change);
    return;
  }
  for (Change& change : entry->changes) index_.insert_access(change.access, &change);
  entry->retained_bytes = sizeof(Commit) + entry->commit.remote_points.size() * sizeof(Point);
  for (const UndoItem& item : entry->commit.undo_items) {
    entry->retained_bytes += sizeof(item) + item.previous_data.size() + item.mask.size();
    undo_data_bytes_ += get_undo_access(item).length;
  }
  undo_item_count_ += entry->commit.undo_items.size();
  retained_bytes_ += entry->retained_bytes;
  const Lsn lsn = entry->commit.lsn;
  entries_.emplace_hint(entries_.end(), lsn, std::move(entry));
}

bool SpeculativeCommits::await_next_point(Commit& commit) {
  durability_.prune_vector(commit.remote_points);
  if (commit.remote_points.empty()) return false;
  // A lost point is never pruned, and its commit stays until remove_lost_commit.
  if (!durability_.is_lost(commit.remote_points)) {
    waiters_.add_waiter(commit.remote_points.front(), commit.lsn);
  }
  return true;
}

void SpeculativeCommits::retire_commits(NodeId node_id) {
  while (const auto lsn = waiters_.pop_waiter(node_id, durability_.get_persisted_lsn(node_id))) {
    Entry& entry = *entries_.at(*lsn);
    if (!await_next_point(entry.commit)) erase_durable_entry(entry);
  }
}

void SpeculativeCommits::retire_commit(Lsn lsn) {
  const auto found = entries_.find(lsn);
  if (found == entries_.end()) return;
  waiters_.remove_waiter(found->second->commit.remote_points.front(), lsn);
  erase_durable_entry(*found->second);
}

void SpeculativeCommits::erase_durable_entry(const Entry& entry) {
  for (const Change& change : entry.changes) keep_maximum(change);
  erase_entry(entry);
}

void SpeculativeCommits::erase_entry(const Entry& entry) {
  for (auto change = entry.changes.rbegin(); change != entry.changes.rend(); ++change) {
    index_.remove_access(change->access, &*change);
  }
  retained_bytes_ -= entry.retained_bytes;
  undo_item_count_ -= entry.commit.undo_items.size();
  for (const UndoItem& item : entry.commit.undo_items) {
    undo_data_bytes_ -= get_undo_access(item).length;
  }
  entries_.erase(entries_.find(entry.commit.lsn));
}

// A maximize item that can no longer be undone must outlast the undo of the earlier ones.
void SpeculativeCommits::keep_maximum(const Change& change) {
  if (change.maximize_items.empty()) return;
  uint64_t maximum = 0;
  for (const UndoItem* item : change.maximize_items) maximum = std::max(maximum, item->operand);
  for (const Change* earlier : index_.get_sharing_owners(change.access)) {
    if (earlier == &change) break;
    for (UndoItem* item : earlier->maximize_items) {
      item->previous_value = std::max(item->previous_value, maximum);
    }
  }
}

// Recomputes the later maximize items of the integer as if `change` had never been applied, and
// leaves the resulting integer in the previous_value of its first item, which is reverted last.
void SpeculativeCommits::exclude_maximum(const Change& change) {
  if (change.maximize_items.empty()) return;
  uint64_t& value = change.maximize_items.front()->previous_value;
  const std::span<Change* const> changes = index_.get_sharing_owners(change.access);
  for (auto later = std::find(changes.rbegin(), changes.rend(), &change).base();
       later != changes.end(); ++later) {
    for (UndoItem* item : (*later)->maximize_items) {
      item->previous_value = value;
      value = std::max(value, item->operand);
    }
  }
}

void SpeculativeCommits::remove_lost_commit(Lsn lsn,
                                            absl::FunctionRef<void(const UndoItem&)> revert_item) {
  const Entry& entry = *entries_.at(lsn);
  waiters_.remove_waiter(entry.commit.remote_points.front(), lsn);
  for (const Change& change : entry.changes) exclude_maximum(change);
  std::for_each(entry.commit.undo_items.rbegin(), entry.commit.undo_items.rend(), revert_item);
  erase_entry(entry);
}

void SpeculativeCommits::inherit_points(std::span<const Access> accesses,
                                        DependencyVector& vector) const {
  index_.find_conflict(accesses, [&](const Change& change) {
    durability_.merge_vector(change.commit->remote_points, vector);
    return false;
  });
}

const SpeculativeCommits::Commit* SpeculativeCommits::find_commit(Lsn lsn) const {
  const auto found = entries_.find(lsn);
  return found == entries_.end() ? nullptr : &found->second->commit;
}

std::vector<const SpeculativeCommits::Commit*> SpeculativeCommits::get_commits() const {
  std::vector<const Commit*> commits;
  commits.reserve(entries_.size());
  for (const auto& [lsn, entry] : entries_) commits.push_back(&entry->commit);
  return commits;
}

}  // namespace minitx
