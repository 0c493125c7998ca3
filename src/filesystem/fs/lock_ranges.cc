#include "fs/lock_ranges.h"

#include <algorithm>

namespace minitx::fs {
namespace {

// By LockKind.
constexpr std::array kStateKinds = {StateKind::kRangeLock, StateKind::kWholeFileLock,
                                    StateKind::kClosingLock};

}  // namespace

FileLock decode_lock(const Reference& reference) {
  const auto* kind = std::ranges::find(kStateKinds, reference.kind);
  if (kind == kStateKinds.end()) return {};
  return {.kind = static_cast<LockKind>(kind - kStateKinds.begin()),
          .mode = reference.is_exclusive != 0 ? LockMode::kExclusive : LockMode::kShared,
          .first_offset = reference.first_offset,
          .last_offset = reference.last_offset,
          .process_id = reference.process_id};
}

Reference encode_lock(Reference owner, const FileLock& lock) {
  owner.kind = kStateKinds[static_cast<size_t>(lock.kind)];
  owner.is_exclusive = lock.mode == LockMode::kExclusive ? 1 : 0;
  owner.process_id = lock.process_id;
  owner.first_offset = lock.first_offset;
  owner.last_offset = lock.last_offset;
  return owner;
}

std::vector<FileLock> apply_lock(const std::vector<FileLock>& ranges, const FileLock& change) {
  std::vector<FileLock> result;
  const auto append_range = [&](FileLock range, uint64_t first_offset, uint64_t last_offset) {
    if (range.mode == LockMode::kUnlocked) return;
    if (result.empty() || result.back().mode != range.mode ||
        result.back().last_offset + 1 != first_offset) {
      range.first_offset = first_offset;
      result.push_back(range);
    }
    result.back().last_offset = last_offset;
  };
  for (const FileLock& range : ranges) {
    if (range.first_offset >= change.first_offset) break;
    append_range(range, range.first_offset, std::min(range.last_offset, change.first_offset - 1));
  }
  append_range(change, change.first_offset, change.last_offset);
  for (const FileLock& range : ranges) {
    if (range.last_offset <= change.last_offset) continue;
    append_range(range, std::max(range.first_offset, change.last_offset + 1), range.last_offset);
  }
  return result;
}

std::vector<FileLock> weaken_locks(const std::vector<FileLock>& ranges, const FileLock& change) {
  std::vector<FileLock> weakened = ranges;
  if (change.mode == LockMode::kExclusive) return weakened;
  for (const FileLock& range : ranges) {
    FileLock overlap = change;
    overlap.first_offset = std::max(range.first_offset, change.first_offset);
    overlap.last_offset = std::min(range.last_offset, change.last_offset);
    if (overlap.first_offset <= overlap.last_offset) weakened = apply_lock(weakened, overlap);
  }
  return weakened;
}

std::optional<FileLock> find_excess_lock(const std::vector<FileLock>& ranges,
                                         const std::vector<FileLock>& allowed) {
  for (const FileLock& range : ranges) {
    for (FileLock part = range; part.first_offset <= range.last_offset;
         part.first_offset = part.last_offset + 1) {
      const auto next =
          std::ranges::lower_bound(allowed, part.first_offset, {}, &FileLock::last_offset);
      const bool is_covered = next != allowed.end() && next->first_offset <= part.first_offset;
      part.mode = is_covered ? next->mode : LockMode::kUnlocked;
      part.last_offset = range.last_offset;
      if (next != allowed.end()) {
        part.last_offset =
            std::min(part.last_offset, is_covered ? next->last_offset : next->first_offset - 1);
      }
      if (part.mode < range.mode) return part;
    }
  }
  return std::nullopt;
}

bool are_conflicting(const FileLock& left, const FileLock& right) {
  return left.kind == right.kind && left.first_offset <= right.last_offset &&
         right.first_offset <= left.last_offset &&
         std::min(left.mode, right.mode) != LockMode::kUnlocked &&
         std::max(left.mode, right.mode) == LockMode::kExclusive;
}

}  // namespace minitx::fs
