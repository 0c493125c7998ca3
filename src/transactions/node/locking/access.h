// The conflict relation, which drives locks, dependencies and undo.
#pragma once

#include <algorithm>
#include <bit>
#include <cstdint>
#include <span>
#include <vector>

namespace minitx {

enum class AccessMode : uint8_t { kRead, kWrite, kAdd, kMaximize };

// The bits that one item touches. Precondition: length > 0.
struct Access {
  uint64_t offset = 0;
  uint32_t length = 0;
  AccessMode mode = AccessMode::kRead;
  // `length` bytes that outlive the access, or nullptr for every bit.
  const char* mask = nullptr;

  bool operator==(const Access&) const = default;
  uint64_t get_end() const { return offset + length; }
  uint8_t get_mask_byte(uint64_t address) const {
    return mask == nullptr ? 0xff : static_cast<uint8_t>(mask[address - offset]);
  }
};
using AccessList = std::vector<Access>;

// Returns the write of bit `bit_index`, counted from the byte at `offset`.
inline Access make_bit_access(uint64_t offset, uint64_t bit_index) {
  static constexpr const char* kSingleBitMasks = "\x01\x02\x04\x08\x10\x20\x40\x80";
  return {offset + bit_index / 8, 1, AccessMode::kWrite, kSingleBitMasks + bit_index % 8};
}

// Two accesses conflict if they share a bit, unless both read, or both apply the same commutative
// operation to the same integer.
inline bool has_conflict(const Access& first, const Access& second) {
  const uint64_t begin = std::max(first.offset, second.offset);
  const uint64_t end = std::min(first.get_end(), second.get_end());
  if (begin >= end) return false;
  if (first.mode == second.mode && first.mode != AccessMode::kWrite &&
      (first.mode == AccessMode::kRead || first.offset == second.offset)) {
    return false;
  }
  for (uint64_t address = begin; address < end; ++address) {
    if ((first.get_mask_byte(address) & second.get_mask_byte(address)) != 0) return true;
  }
  return false;
}

// Returns whether an index may keep one entry for all the accesses that equal `access`.
inline bool is_shareable(const Access& access) {
  return access.mode != AccessMode::kWrite && access.mask == nullptr;
}

// Indexes of accesses divide the address space into buckets of this size.
inline constexpr uint64_t kBucketBytes = 1024;
inline uint64_t get_first_bucket(const Access& access) { return access.offset / kBucketBytes; }
inline uint64_t get_last_bucket(const Access& access) {
  return (access.get_end() - 1) / kBucketBytes;
}

// A set of 8-byte words: each has the bit of its index modulo 64. Ranges whose masks are disjoint
// share no byte.
using WordMask = uint64_t;
inline WordMask get_word_mask(uint64_t offset, uint32_t length) {
  const uint64_t last_index = std::min<uint64_t>((offset % 8 + length - 1) / 8, 63);
  return std::rotl((WordMask{2} << last_index) - 1, static_cast<int>(offset / 8 % 64));
}

// Fibonacci hashing: unlike absl::Hash, the same in every process, as the simulator requires.
inline size_t hash_to_bits(uint64_t value, int bit_count) {
  return value * 0x9e3779b97f4a7c15 >> (64 - bit_count);
}

// Returns the part of `access` inside `bucket`. Comparing it, rather than the whole, with each
// access in that bucket keeps the cost linear in the length of a mask.
inline Access clip_to_bucket(const Access& access, uint64_t bucket) {
  if (access.length <= sizeof(uint64_t)) return access;
  const uint64_t begin = std::max(access.offset, bucket * kBucketBytes);
  const uint64_t end = std::min(access.get_end(), (bucket + 1) * kBucketBytes);
  return {begin, static_cast<uint32_t>(end - begin), access.mode,
          access.mask == nullptr ? nullptr : access.mask + (begin - access.offset)};
}

// Sets in `window`, which stands for the bytes at `window_offset`, each bit that `access` touches.
// `access` is a copy, so the compiler knows that no store changes it, and vectorizes the loop.
inline void mark_accessed_bits(Access access, uint64_t window_offset, std::span<uint8_t> window) {
  const uint64_t end = std::min(access.get_end(), window_offset + window.size());
  for (uint64_t address = std::max(access.offset, window_offset); address < end; ++address) {
    window[address - window_offset] |= access.get_mask_byte(address);
  }
}

}  // namespace minitx
