// A byte queue in shared memory, from one process to another. Neither side trusts the other: each
// keeps its own position privately, checks the peer's, and copies data out before it parses them.
//
// A side that wants to sleep first requests a wake-up, which the other side then delivers by some
// other means. A writer that dies in the middle of a write has published none of it.
#pragma once

#include <atomic>
#include <cstdint>
#include <optional>
#include <span>

#include "minitx/types.h"

namespace minitx {

// Zero-initialized. A position counts the bytes since the start.
struct SharedRing {
  static constexpr size_t kCapacity = size_t{256} << 10;

  // The writer's cache line.
  alignas(64) std::atomic<uint64_t> write_position;
  // The position of data[0]. The writer moves it whenever the ring is empty, so that light traffic
  // touches only the first page.
  std::atomic<uint64_t> origin;
  std::atomic<uint32_t> writer_needs_wake_up;
  // If not zero, the writer advises the reader to run only once per slot of this length.
  std::atomic<Duration> slot_length;
  // The reader's cache line.
  alignas(64) std::atomic<uint64_t> read_position;
  std::atomic<uint32_t> reader_needs_wake_up;

  alignas(64) char data[kCapacity];
};

class RingWriter {
 public:
  explicit RingWriter(SharedRing& ring) : ring_(ring) {}

  // Returns the free space, or std::nullopt if the reader's position is invalid. Precondition:
  // everything written has been published.
  std::optional<size_t> begin_write();
  // Precondition: the sizes since begin_write add up to at most its result.
  void write_bytes(ByteView bytes);
  void set_slot_length(Duration length) {
    ring_.slot_length.store(length, std::memory_order_relaxed);
  }
  // Makes the written bytes visible. Returns whether the caller must wake the reader.
  [[nodiscard]] bool publish_bytes();
  // Asks for a wake-up when space becomes free. Returns false if there is some already.
  [[nodiscard]] bool request_wake_up();

 private:
  SharedRing& ring_;
  uint64_t position_ = 0;
  uint64_t origin_ = 0;
};

class RingReader {
 public:
  explicit RingReader(SharedRing& ring) : ring_(ring) {}

  bool has_bytes() const { return ring_.write_position != position_; }
  Duration get_slot_length() const { return ring_.slot_length.load(std::memory_order_relaxed); }
  // Returns the number of bytes moved to `buffer`, or std::nullopt if the writer's position is
  // invalid. Call take_wake_up_request next.
  std::optional<size_t> read_bytes(std::span<char> buffer);
  // Returns whether the caller must wake the writer.
  [[nodiscard]] bool take_wake_up_request();
  // Asks for a wake-up when bytes arrive. Returns false if there are some already.
  [[nodiscard]] bool request_wake_up();
  void cancel_wake_up() { ring_.reader_needs_wake_up.store(0, std::memory_order_relaxed); }

 private:
  SharedRing& ring_;
  uint64_t position_ = 0;
};

}  // namespace minitx
