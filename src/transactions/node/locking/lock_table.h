// Queued, bit-granular range locks of one memory node.
#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/flat_hash_map.h>

#include <optional>
#include <vector>

#include "node/locking/range_index.h"
#include "protocol/transaction_messages.h"

namespace minitx {

// The order of a lock queue: a start time, which may be that of a batch, and then the priority.
using QueuePosition = std::pair<Duration, Priority>;

// Holds all of its locks or none. The members before `state` may change only while it is kIdle.
struct LockOwner {
  enum class State : uint8_t { kIdle, kWaiting, kHolding };

  QueuePosition get_position() const {
    return {leader_start_time.value_or(priority.start_time), priority};
  }

  Priority priority;
  AccessList accesses;
  // It changes nothing and keeps no lock, so it delays nobody when it runs ahead of older waiters.
  bool is_lock_free_read = false;
  // It is in a batch of waiters for an exhausted bitmap; see QueuePolicy::find_shortage_blocker.
  bool is_batched = false;
  std::optional<Duration> leader_start_time;  // Set once it has joined the batch of another.

  // Maintained by the LockTable.
  State state = State::kIdle;
  bool is_stalled = false;  // For a holder: its decision is overdue.
  TimePoint hold_time;
  LockOwner* blocker = nullptr;  // Set for a waiter that is not ready.
  size_t blocked_index = 0;      // In blocker->blocked_owners.
  std::vector<LockOwner*> blocked_owners;
};

// Each waiter is attached to one blocker: a holder, or an earlier waiter. It becomes ready when
// that blocker takes or gives up its locks, so a release on a hot range wakes one waiter, not all.
class LockTable {
 public:
  // Returns a holder that conflicts with `accesses`, or nullptr.
  LockOwner* find_holder(std::span<const Access> accesses) const;
  bool has_stalled_holder(std::span<const Access> accesses) const;
  // These functions return a waiter before `owner` that conflicts with it, or nullptr.
  LockOwner* find_earlier_waiter(const LockOwner& owner) const;
  LockOwner* find_batched_waiter(const LockOwner& owner) const;
  // Skips those whose root holder is stalled, and the earlier waiters of their groups.
  LockOwner* find_unstalled_waiter(const LockOwner& owner) const;

  // These functions set the locked or awaited bits in `window`, which lies inside one bucket.
  void mark_held_bits(uint64_t window_offset, std::span<uint8_t> window) const {
    holders_.mark_bits(window_offset, window);
  }
  void mark_awaited_bits(const QueuePosition& end_position, uint64_t window_offset,
                         std::span<uint8_t> window) const;

  // Precondition of both: `owner` is kIdle.
  void acquire_locks(LockOwner& owner, TimePoint now);
  void enqueue_waiter(LockOwner& owner, LockOwner& blocker);
  // Makes `owner` kIdle, whatever its state, and makes the waiters that it blocks ready.
  void release_locks(LockOwner& owner);
  // Returns the earliest ready waiter, lock-free reads first, now kIdle, or nullptr. The caller
  // must pass it to one of the three methods above.
  LockOwner* pop_ready_waiter();
  bool has_ready_waiters() const { return !ready_waiters_.empty(); }
  // Also makes the waiters that `holder` blocks ready, and those behind them.
  void mark_stalled(LockOwner& holder);

  size_t get_lock_count() const { return lock_count_; }
  size_t get_holder_count() const { return holder_count_; }

 private:
  // Groups keep a search short when thousands wait in one bucket. Equal unmasked accesses form a
  // group, which is tested once. Accesses of up to a word are grouped and ordered by their end, so
  // that the other words are skipped. The remaining accesses share one group.
  struct WaiterKey {
    uint64_t group;
    QueuePosition position;
    uint32_t access_index;
    // NOLINTNEXTLINE(modernize-use-nullptr): clang-tidy 14 flags the implicit comparison with 0.
    auto operator<=>(const WaiterKey&) const = default;
  };

  template <typename Visitor>
  static void visit_waiter_keys(const LockOwner& owner, Visitor visitor);
  // Returns the last waiter in `bucket` that is before `end_position` and has an access that
  // `predicate` accepts. If it accepts none, it has seen each distinct one that overlaps `part`.
  template <typename Predicate>
  LockOwner* find_waiter(uint64_t bucket, const Access& part, const QueuePosition& end_position,
                         Predicate predicate) const;
  // Of a group of unmasked accesses, `filter` sees only the last waiter before `owner`.
  template <typename Filter>
  LockOwner* find_conflicting_waiter(const LockOwner& owner, Filter filter) const;
  void dequeue_waiter(LockOwner& owner);
  void wake_blocked_owners(LockOwner& owner);

  RangeIndex<LockOwner> holders_;
  // By bucket. Most accesses of a waiter are in buckets that no other waiter has.
  absl::flat_hash_map<uint64_t, absl::btree_map<WaiterKey, LockOwner*>> waiters_;
  absl::btree_map<std::pair<bool, QueuePosition>, LockOwner*> ready_waiters_;
  size_t lock_count_ = 0;
  size_t holder_count_ = 0;
  size_t stalled_holder_count_ = 0;
  size_t batched_waiter_count_ = 0;
};

// Returns the holder at the end of the chain of blockers of `waiter`, or nullptr.
const LockOwner* find_root_holder(const LockOwner& waiter);

}  // namespace minitx
