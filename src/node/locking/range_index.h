// Finds the accesses that conflict with a given one.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <span>

#include "node/locking/access.h"

namespace minitx {

// Each bucket lists the accesses that overlap it in insertion order.
template <typename Owner>
class RangeIndex {
 public:
  struct Entry {
    Access access;
    Owner* owner;
  };

  bool is_empty() const { return buckets_.empty(); }

  void insert_access(const Access& access, Owner* owner) {
    for (uint64_t bucket = get_first_bucket(access); bucket <= get_last_bucket(access); ++bucket) {
      buckets_[bucket].push_back({access, owner});
    }
  }

  // Removes every entry of `owner` from the buckets that `access` overlaps.
  void remove_access(const Access& access, const Owner* owner) {
    for (uint64_t bucket = get_first_bucket(access); bucket <= get_last_bucket(access); ++bucket) {
      const auto found = buckets_.find(bucket);
      if (found == buckets_.end()) continue;
      Bucket& entries = found->second;
      entries.erase(std::remove_if(entries.begin(), entries.end(),
                                   [&](const Entry& entry) { return entry.owner == owner; }),
                    entries.end());
      if (entries.empty()) buckets_.erase(found);
    }
  }

  // Returns the entries of the bucket that contains `address`.
  std::span<const Entry> get_bucket_entries(uint64_t address) const {
    const auto found = buckets_.find(address / kBucketBytes);
    if (found == buckets_.end()) return {};
    return {found->second.data(), found->second.size()};
  }

  // Calls `predicate` with the owner of each conflicting entry, possibly more than once, and
  // returns the first owner that it accepts, or nullptr.
  template <typename Predicate>
  Owner* find_conflict(std::span<const Access> accesses, Predicate predicate) const {
    if (buckets_.empty()) return nullptr;
    for (const Access& access : accesses) {
      for (uint64_t bucket = get_first_bucket(access); bucket <= get_last_bucket(access);
           ++bucket) {
        const Access part = clip_to_bucket(access, bucket);
        for (const Entry& entry : get_bucket_entries(bucket * kBucketBytes)) {
          if (has_conflict(part, entry.access) && predicate(*entry.owner)) return entry.owner;
        }
      }
    }
    return nullptr;
  }

  // See mark_accessed_bits. Precondition: the window lies inside one bucket.
  void mark_bits(uint64_t window_offset, std::span<uint8_t> window) const {
    for (const Entry& entry : get_bucket_entries(window_offset)) {
      mark_accessed_bits(entry.access, window_offset, window);
    }
  }

 private:
  using Bucket = absl::InlinedVector<Entry, 2>;

  absl::flat_hash_map<uint64_t, Bucket> buckets_;
};

}  // namespace minitx
