// Messages, and the shared memory that carries them between threads and processes.
#pragma once

#include <linux/futex.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <atomic>
#include <deque>

#include "floor_probe/probe.h"

namespace minitx::floor_probe {

inline constexpr uint32_t kMaxRelayCount = 9;

enum class MessageKind : uint8_t { kUpdate, kRead, kRecord, kAcknowledgment };

// A ring carries only this header. A link pads it to `size` bytes.
struct Message {
  // Of an operation in its client; of a record's end in the log of its primary's host.
  uint64_t position = 0;
  uint32_t node_id = 0;
  uint16_t size = sizeof(Message);
  uint16_t client_index = 0;  // On the client's host.
  // Where a server received the request.
  uint16_t link_index = 0;
  uint8_t relay_index = 0;
  MessageKind kind = MessageKind::kUpdate;
};

// A queue for one producer and one consumer. All-zero bytes are an empty ring.
class Ring {
 public:
  bool try_push(const Message& message) {
    const uint32_t position = write_position_.load(std::memory_order_relaxed);
    if (position - read_position_.load(std::memory_order_acquire) == kCapacity) return false;
    messages_[position % kCapacity] = message;
    // Sequentially consistent, so that the producer's next load of a sleep flag follows it.
    write_position_ = position + 1;
    return true;
  }

  // Returns whether there was a message.
  bool consume_messages(const auto& handle_message) {
    const uint32_t start = read_position_.load(std::memory_order_relaxed);
    const uint32_t end = write_position_.load(std::memory_order_acquire);
    if (start == end) return false;
    for (uint32_t position = start; position != end; ++position) {
      handle_message(messages_[position % kCapacity]);
    }
    read_position_.store(end, std::memory_order_release);
    return true;
  }

  bool has_messages() const { return write_position_ != read_position_; }

 private:
  static constexpr uint32_t kCapacity = 4096;

  alignas(64) std::atomic<uint32_t> write_position_;
  alignas(64) std::atomic<uint32_t> read_position_;
  alignas(64) std::array<Message, kCapacity> messages_;
};

// The producer's end of a ring. It keeps what does not fit, so that no message is lost.
class RingWriter {
 public:
  // A producer with a backlog calls flush_backlog at least this often.
  static constexpr Duration kRetryInterval = 200us;

  explicit RingWriter(Ring& ring) : ring_(&ring) {}

  void push_message(const Message& message) {
    if (!backlog_.empty() || !ring_->try_push(message)) backlog_.push_back(message);
    has_new_messages_ = true;
  }

  // Returns whether the consumer must be woken.
  bool flush_backlog() {
    while (!backlog_.empty() && ring_->try_push(backlog_.front())) backlog_.pop_front();
    return std::exchange(has_new_messages_, !backlog_.empty());
  }

  bool has_backlog() const { return !backlog_.empty(); }

 private:
  Ring* ring_;
  std::deque<Message> backlog_;
  bool has_new_messages_ = false;
};

// The shared memory of one replica or client: a pair of rings for each relay of its host.
struct Mailbox {
  void wake_process() {
    if (is_sleeping.exchange(0) == 1) syscall(SYS_futex, &is_sleeping, FUTEX_WAKE, 1);
  }

  void wait_for_input(uint32_t relay_count, Clock::time_point deadline) {
    const Duration time = deadline.time_since_epoch();
    const timespec timeout{time / 1s, (time % 1s).count()};
    is_sleeping = 1;
    if (std::none_of(inputs.begin(), inputs.begin() + relay_count,
                     [](const Ring& ring) { return ring.has_messages(); })) {
      syscall(SYS_futex, &is_sleeping, FUTEX_WAIT_BITSET, 1, &timeout, nullptr,
              FUTEX_BITSET_MATCH_ANY);
    }
    is_sleeping = 0;
  }

  alignas(64) std::atomic<uint32_t> is_sleeping;
  std::array<Ring, kMaxRelayCount> inputs;
  std::array<Ring, kMaxRelayCount> outputs;
};

}  // namespace minitx::floor_probe
