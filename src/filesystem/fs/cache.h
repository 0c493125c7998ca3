// A bounded cache of byte strings. Its contents are only guesses: an operation adds a compare item
// for each cached byte that it relies on. Not thread-safe.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/inlined_vector.h>

#include <cstdint>

#include "minitx/types.h"

namespace minitx::fs {

// Keeps two generations. A hit moves its value to the young one, and the old one is dropped when
// the young one reaches half of the capacity, which approximates LRU without a list.
class Cache {
 public:
  // The keys that one operation has used. Their values are not dropped for lack of capacity while
  // this object exists, so concurrent operations cannot take away what it has read or corrected.
  class Pins {
   public:
    Pins() = default;
    Pins(const Pins&) = delete;
    Pins& operator=(const Pins&) = delete;
    ~Pins();

    // Each call must pass the same `cache`, which must outlive this object.
    void add_key(Cache& cache, uint64_t key);

   private:
    friend Cache;
    // A circular list.
    Pins* previous_ = this;
    Pins* next_ = this;
    absl::InlinedVector<uint64_t, 10> keys_;
  };

  explicit Cache(size_t capacity_bytes) : capacity_bytes_(capacity_bytes) {}

  // Returns null on a miss. The results of find and insert are valid until the next call, and the
  // caller may change their bytes but not their size.
  Bytes* find(uint64_t key);
  Bytes& insert(uint64_t key, Bytes&& value);
  void erase(uint64_t key);
  void clear();

 private:
  void start_generation();

  size_t capacity_bytes_;
  // At the last start_generation. The next one waits for as many insertions, to amortize its work.
  size_t pinned_key_count_ = 0;
  Pins pin_list_;
  size_t young_bytes_ = 0;
  absl::flat_hash_map<uint64_t, Bytes> young_;
  absl::flat_hash_map<uint64_t, Bytes> old_;
};

}  // namespace minitx::fs
