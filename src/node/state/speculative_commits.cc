#include "node/state/speculative_commits.h"

namespace minitx {

Access get_undo_access(const UndoItem& item) {
  const size_t length =
      item.mode == AccessMode::kWrite ? item.previous_data.size() : sizeof(uint64_t);
  return {item.offset, static_cast<uint32_t>(length), item.mode,
          item.mask.empty() ? nullptr : item.mask.data()};
}

void SpeculativeCommits::add_commit(Commit commit) {
  if (!await_next_point(commit)) {
    for (const UndoItem& item : commit.undo_items) keep_maximum(item, nullptr);
    return;
  }
  auto entry = std::make_unique<Entry>(Entry{std::move(commit), {}});
  entry->changes.reserve(entry->commit.undo_items.size());
  entry->retained_bytes = sizeof(Commit) + entry->commit.remote_points.size() * sizeof(Point);
  for (UndoItem& item : entry->commit.undo_items) {
    entry->retained_bytes += sizeof(item) + item.previous_data.size() + item.mask.size();
    entry->changes.push_back({&entry->commit, &item});
    index_.insert_access(get_undo_access(item), &entry->changes.back());
  }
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
  for (auto change = entry.changes.rbegin(); change != entry.changes.rend(); ++change) {
    keep_maximum(*change->item, change->commit);
    index_.remove_access(get_undo_access(*change->item), &*change);
  }
  retained_bytes_ -= entry.retained_bytes;
  entries_.erase(entries_.find(entry.commit.lsn));
}

// A maximize item that can no longer be undone must outlast the undo of the earlier ones.
void SpeculativeCommits::keep_maximum(const UndoItem& item, const Commit* commit) {
  if (item.mode != AccessMode::kMaximize) return;
  for (const Change* earlier : index_.get_sharing_owners(get_undo_access(item))) {
    if (earlier->commit == commit) break;
    earlier->item->previous_value = std::max(earlier->item->previous_value, item.operand);
  }
}

// Recomputes the later maximize items of the integer as if `change` had never been applied, and
// leaves the resulting integer in the previous_value of `change`.
void SpeculativeCommits::exclude_maximum(const Change& change) {
  UndoItem& item = *change.item;
  const std::span<Change* const> changes = index_.get_sharing_owners(get_undo_access(item));
  for (auto later = std::find(changes.begin(), changes.end(), &change) + 1; later != changes.end();
       ++later) {
    (*later)->item->previous_value = item.previous_value;
    item.previous_value = std::max(item.previous_value, (*later)->item->operand);
  }
}

void SpeculativeCommits::remove_lost_commit(Lsn lsn,
                                            absl::FunctionRef<void(const UndoItem&)> revert_item) {
  const auto found = entries_.find(lsn);
  Entry& entry = *found->second;
  waiters_.remove_waiter(entry.commit.remote_points.front(), lsn);
  for (auto change = entry.changes.rbegin(); change != entry.changes.rend(); ++change) {
    if (change->item->mode == AccessMode::kMaximize) exclude_maximum(*change);
    revert_item(*change->item);
    index_.remove_access(get_undo_access(*change->item), &*change);
  }
  retained_bytes_ -= entry.retained_bytes;
  entries_.erase(found);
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
