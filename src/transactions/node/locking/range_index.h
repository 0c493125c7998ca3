// Finds the accesses that conflict with a given one.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/inlined_vector.h>

#include <array>
#include <memory>
#include <span>
#include <tuple>

#include "node/locking/access.h"

namespace minitx {

// Each bucket lists the accesses that overlap it, and has a filter that spares most searches the
// list. Equal unmasked reads, adds and maxima share one entry, so a search costs the same whether
// one request or a thousand compare a hot word.
template <typename Owner>
class RangeIndex {
 public:
  bool is_empty() const { return buckets_.empty(); }

  void insert_access(const Access& access, Owner* owner) {
    for (uint64_t index = get_first_bucket(access); index <= get_last_bucket(access); ++index) {
      Bucket& bucket = buckets_[index];
      const auto shared =
          is_shareable(access) ? find_shared_entry(bucket, access) : bucket.entries.end();
      if (shared != bucket.entries.end()) {
        shared->owners.push_back(owner);
      } else {
        bucket.entries.emplace_back(access).owners.push_back(owner);
        bucket.filter.add_access(access);
        index_last_entry(bucket);
      }
    }
  }

  // Precondition: insert_access was called with the same arguments. Remove many accesses in the
  // reverse order of their insertion: the search starts at the newest.
  void remove_access(const Access& access, const Owner* owner) {
    for (uint64_t index = get_first_bucket(access); index <= get_last_bucket(access); ++index) {
      const auto found = buckets_.find(index);
      auto& entries = found->second.entries;
      const auto entry = is_shareable(access) ? find_shared_entry(found->second, access)
                                              : find_entry(entries, access, owner);
      auto& owners = entry->owners;
      if (owners.size() > 1) {
        // Owners leave in nearly the order of their arrival, or in a rollback in the reverse one.
        owners.erase(owners.back() == owner ? owners.end() - 1 : std::ranges::find(owners, owner));
      } else if (entries.size() > 1) {
        remove_entry(found->second, entry - entries.begin());
      } else {
        buckets_.erase(found);
      }
    }
  }

  // Returns, in insertion order, the owners of an unmasked read, add or maximum equal to `access`.
  std::span<Owner* const> get_sharing_owners(const Access& access) const {
    const auto found = buckets_.find(get_first_bucket(access));
    if (found == buckets_.end()) return {};
    const auto entry = find_shared_entry(found->second, access);
    if (entry == found->second.entries.end()) return {};
    return {entry->owners.data(), entry->owners.size()};
  }

  // Calls `predicate` with the owner of each conflicting access, possibly more than once, and
  // returns the first owner that it accepts, or nullptr.
  template <typename Predicate>
  Owner* find_conflict(std::span<const Access> accesses, Predicate predicate) const {
    if (buckets_.empty()) return nullptr;
    // Consecutive accesses are often fields of one structure.
    uint64_t bucket_index = UINT64_MAX;
    const Bucket* bucket = nullptr;
    for (const Access& access : accesses) {
      for (uint64_t index = get_first_bucket(access); index <= get_last_bucket(access); ++index) {
        if (std::exchange(bucket_index, index) != index) bucket = find_bucket(index);
        if (bucket == nullptr || !bucket->filter.may_conflict(access)) continue;
        if (Owner* owner = search_bucket(*bucket, clip_to_bucket(access, index), predicate)) {
          return owner;
        }
      }
    }
    return nullptr;
  }

  // See mark_accessed_bits. Precondition: the window lies inside one bucket.
  void mark_bits(uint64_t window_offset, std::span<uint8_t> window) const {
    const Bucket* bucket = find_bucket(window_offset / kBucketBytes);
    if (bucket == nullptr) return;
    for (const Entry& entry : bucket->entries)
      mark_accessed_bits(entry.access, window_offset, window);
  }

 private:
  // Has false positives, but no false negatives.
  class ConflictFilter {
   public:
    void add_access(const Access& access) {
      const WordMask words = get_word_mask(access.offset, access.length);
      const size_t mode_index = get_mode_index(access);
      const WordMask previous_words = conflicting_words_[mode_index];
      for (WordMask& conflicting_words : conflicting_words_) conflicting_words |= words;
      if (mode_index != kWriteIndex) conflicting_words_[mode_index] = previous_words;
    }
    bool may_conflict(const Access& access) const {
      return (conflicting_words_[get_mode_index(access)] &
              get_word_mask(access.offset, access.length)) != 0;
    }

   private:
    static constexpr auto kWriteIndex = static_cast<size_t>(AccessMode::kWrite);

    // An unaligned integer can conflict with another of its mode, so it counts as a write.
    static size_t get_mode_index(const Access& access) {
      const bool keeps_mode =
          access.mode == AccessMode::kRead || access.offset % sizeof(uint64_t) == 0;
      return keeps_mode ? static_cast<size_t>(access.mode) : kWriteIndex;
    }

    std::array<WordMask, 4> conflicting_words_{};  // By the mode of the searched access.
  };

  struct Entry {
    explicit Entry(const Access& shared_access) : access(shared_access) {}
    Access access;
    absl::InlinedVector<Owner*, 2> owners;
  };
  using EntryKey = std::tuple<uint64_t, uint32_t, AccessMode>;
  using EntryIndexes = absl::flat_hash_map<EntryKey, size_t>;
  struct Bucket {
    mutable ConflictFilter filter;
    // The filter includes removed entries. The next search that passes it rebuilds it.
    mutable bool has_stale_filter = false;
    absl::InlinedVector<Entry, 1> entries;  // Most buckets have one, for one round trip.
    // Of the shareable entries. Null until the bucket exceeds kMaxScannedEntryCount.
    std::unique_ptr<EntryIndexes> entry_indexes;
  };

  static constexpr size_t kMaxScannedEntryCount = 128;

  static EntryKey get_key(const Access& access) {
    return {access.offset, access.length, access.mode};
  }

  static void index_entry(Bucket& bucket, size_t index) {
    const Access& access = bucket.entries[index].access;
    if (is_shareable(access)) (*bucket.entry_indexes)[get_key(access)] = index;
  }

  static void index_last_entry(Bucket& bucket) {
    const size_t entry_count = bucket.entries.size();
    if (bucket.entry_indexes) return index_entry(bucket, entry_count - 1);
    if (entry_count <= kMaxScannedEntryCount) return;
    bucket.entry_indexes = std::make_unique<EntryIndexes>();
    for (size_t index = 0; index < entry_count; ++index) index_entry(bucket, index);
  }

  static void remove_entry(Bucket& bucket, size_t index) {
    auto& entries = bucket.entries;
    if (bucket.entry_indexes && is_shareable(entries[index].access)) {
      bucket.entry_indexes->erase(get_key(entries[index].access));
    }
    if (index + 1 != entries.size()) {
      entries[index] = std::move(entries.back());
      if (bucket.entry_indexes) index_entry(bucket, index);
    }
    entries.pop_back();
    bucket.has_stale_filter = true;
  }

  // Returns bucket.entries.end() if there is none. Precondition: is_shareable(access).
  template <typename BucketType>
  static auto find_shared_entry(BucketType& bucket, const Access& access) {
    if (!bucket.entry_indexes) return find_entry(bucket.entries, access);
    const auto found = bucket.entry_indexes->find(get_key(access));
    return found == bucket.entry_indexes->end() ? bucket.entries.end()
                                                : bucket.entries.begin() + found->second;
  }

  // Returns the entry equal to `access`, of `owner` unless that is null, or entries.end().
  template <typename Entries>
  static auto find_entry(Entries& entries, const Access& access, const Owner* owner = nullptr) {
    for (auto entry = entries.end(); entry != entries.begin();) {
      --entry;
      if (entry->access == access && (owner == nullptr || entry->owners.front() == owner)) {
        return entry;
      }
    }
    return entries.end();
  }

  template <typename Predicate>
  [[gnu::noinline]] static Owner* search_bucket(const Bucket& bucket, const Access& part,
                                                Predicate& predicate) {
    if (std::exchange(bucket.has_stale_filter, false)) {
      bucket.filter = {};
      for (const Entry& entry : bucket.entries) bucket.filter.add_access(entry.access);
    }
    for (const Entry& entry : bucket.entries) {
      if (!has_conflict(part, entry.access)) continue;
      for (Owner* owner : entry.owners) {
        if (predicate(*owner)) return owner;
      }
    }
    return nullptr;
  }

  const Bucket* find_bucket(uint64_t index) const {
    const auto found = buckets_.find(index);
    return found == buckets_.end() ? nullptr : &found->second;
  }

  absl::flat_hash_map<uint64_t, Bucket> buckets_;
};

}  // namespace minitx
