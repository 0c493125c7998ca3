#include "runtime/shared_ring.h"

#include <algorithm>
#include <cstring>

// Each side stores its position or request and then loads the other's, with sequential consistency.
// So at least one of them sees the other, and no wake-up is lost.

namespace minitx {
namespace {

constexpr size_t kCapacity = SharedRing::kCapacity;

bool take_request(std::atomic<uint32_t>& flag) { return flag != 0 && flag.exchange(0) != 0; }

}  // namespace

std::optional<size_t> RingWriter::begin_write() {
  const uint64_t used_size = position_ - ring_.read_position;
  if (used_size > kCapacity) return std::nullopt;
  if (used_size == 0) ring_.origin.store(origin_ = position_, std::memory_order_relaxed);
  return kCapacity - used_size;
}

void RingWriter::write_bytes(ByteView bytes) {
  const size_t index = (position_ - origin_) % kCapacity;
  const size_t first_size = bytes.copy(ring_.data + index, kCapacity - index);
  bytes.copy(ring_.data, ByteView::npos, first_size);
  position_ += bytes.size();
}

bool RingWriter::publish_bytes() {
  ring_.write_position = position_;
  return take_request(ring_.reader_needs_wake_up);
}

bool RingWriter::request_wake_up() {
  ring_.writer_needs_wake_up = 1;
  return position_ - ring_.read_position == kCapacity;
}

std::optional<size_t> RingReader::read_bytes(std::span<char> buffer) {
  const uint64_t available_size = ring_.write_position - position_;
  if (available_size > kCapacity) return std::nullopt;
  const size_t size = std::min<size_t>(available_size, buffer.size());
  if (size == 0) return 0;
  const size_t index = (position_ - ring_.origin.load(std::memory_order_relaxed)) % kCapacity;
  const size_t first_size = std::min(size, kCapacity - index);
  std::memcpy(buffer.data(), ring_.data + index, first_size);
  std::memcpy(buffer.data() + first_size, ring_.data, size - first_size);
  ring_.read_position = position_ += size;
  return size;
}

bool RingReader::take_wake_up_request() { return take_request(ring_.writer_needs_wake_up); }

bool RingReader::request_wake_up() {
  ring_.reader_needs_wake_up = 1;
  return !has_bytes();
}

}  // namespace minitx
