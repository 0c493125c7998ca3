// Finds the accesses that conflict with a given one.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <span>
#include <vector>

#include "node/locking/access.h"

namespace minitx {

// Each bucket lists the accesses that overlap it. Equal unmasked reads, adds and maxima share one
// entry, so a search costs the same whether one request or a thousand compare a hot word.
template <typename Owner>
class RangeIndex {
 public:
  bool is_empty() const { return buckets_.empty(); }

  void insert_access(const Access& access, Owner* owner) {
    for (uint64_t bucket = get_first_bucket(access); bucket <= get_last_bucket(access); ++bucket) {
      Bucket& entries = buckets_[bucket];
      if (entries.empty() && !spare_buckets_.empty()) {
        entries = std::move(spare_buckets_.back());
        spare_buckets_.pop_back();
      }
      const auto shared = is_shareable(access) ? find_entry(entries, access) : entries.end();
      if (shared != entries.end()) {
        shared->owners.push_back(owner);
      } else {
        entries.push_back({access, {owner}});
      }
    }
  }

  // Precondition: insert_access was called with the same arguments. Remove many accesses in the
  // reverse order of their insertion: the search starts at the newest.
  void remove_access(const Access& access, const Owner* owner) {
    for (uint64_t bucket = get_first_bucket(access); bucket <= get_last_bucket(access); ++bucket) {
      const auto found = buckets_.find(bucket);
      Bucket& entries = found->second;
      const auto entry = find_entry(entries, access, is_shareable(access) ? nullptr : owner);
      auto& owners = entry->owners;
      owners.erase(owners.front() == owner && owners.back() != owner
                       ? owners.begin()
                       : std::find(owners.rbegin(), owners.rend(), owner).base() - 1);
      if (!owners.empty()) continue;
      if (entry + 1 != entries.end()) *entry = std::move(entries.back());
      entries.pop_back();
      if (!entries.empty()) continue;
      if (spare_buckets_.size() < kMaxSpareBucketCount &&
          entries.capacity() <= kMaxSpareEntryCount) {
        spare_buckets_.push_back(std::move(entries));
      }
      buckets_.erase(found);
    }
  }

  // Returns, in insertion order, the owners of an unmasked read, add or maximum equal to `access`.
  std::span<Owner* const> get_sharing_owners(const Access& access) const {
    const auto found = buckets_.find(get_first_bucket(access));
    if (found == buckets_.end()) return {};
    const auto entry = find_entry(found->second, access);
    if (entry == found->second.end()) return {};
    return {entry->owners.data(), entry->owners.size()};
  }

  // Calls `predicate` with the owner of each conflicting access, possibly more than once, and
  // returns the first owner that it accepts, or nullptr.
  template <typename Predicate>
  Owner* find_conflict(std::span<const Access> accesses, Predicate predicate) const {
    if (buckets_.empty()) return nullptr;
    for (const Access& access : accesses) {
      for (uint64_t bucket = get_first_bucket(access); bucket <= get_last_bucket(access);
           ++bucket) {
        const Access part = clip_to_bucket(access, bucket);
        for (const Entry& entry : get_entries(bucket)) {
          if (!has_conflict(part, entry.access)) continue;
          for (Owner* owner : entry.owners) {
            if (predicate(*owner)) return owner;
          }
        }
      }
    }
    return nullptr;
  }

  // See mark_accessed_bits. Precondition: the window lies inside one bucket.
  void mark_bits(uint64_t window_offset, std::span<uint8_t> window) const {
    for (const Entry& entry : get_entries(window_offset / kBucketBytes)) {
      mark_accessed_bits(entry.access, window_offset, window);
    }
  }

 private:
  struct Entry {
    Access access;
    absl::InlinedVector<Owner*, 1> owners;
  };
  using Bucket = std::vector<Entry>;

  static constexpr size_t kMaxSpareBucketCount = 256;
  static constexpr size_t kMaxSpareEntryCount = 16;

  // Returns the entry equal to `access`, of `owner` unless that is null, or entries.end().
  template <typename Entries>
  static auto find_entry(Entries& entries, const Access& access, const Owner* owner = nullptr) {
    const auto found = std::find_if(entries.rbegin(), entries.rend(), [&](const Entry& entry) {
      return entry.access == access && (owner == nullptr || entry.owners.front() == owner);
    });
    return found == entries.rend() ? entries.end() : std::prev(found.base());
  }

  std::span<const Entry> get_entries(uint64_t bucket) const {
    const auto found = buckets_.find(bucket);
    if (found == buckets_.end()) return {};
    return {found->second.data(), found->second.size()};
  }

  absl::flat_hash_map<uint64_t, Bucket> buckets_;
  // Empty, and kept for their capacity: most buckets exist only for one round trip.
  std::vector<Bucket> spare_buckets_;
};

}  // namespace minitx
