// One attempt of an operation: a minitransaction built from cached or guessed bytes.
//
// An operation loads objects (inodes, pointer blocks, directory records), calls expect() on each
// field that it relies on, adds its changes, and commits. A failed compare corrects the cache and
// restarts the operation. An error that the operation derives from cached bytes is reported only
// after the same compares have passed. Loads do not observe the attempt's own changes.
#pragma once

#include <absl/container/inlined_vector.h>

#include <span>
#include <type_traits>
#include <vector>

#include "fs/errors.h"
#include "fs/volume.h"

namespace minitx::fs {

// A position in the object that starts at `object`.
struct Field {
  Address object = 0;
  uint32_t offset = 0;

  Address get_address() const { return object + offset; }
  // Returns element `index` of the array of 64-bit words that starts here.
  Field get_element(size_t index) const {
    return {object, static_cast<uint32_t>(offset + index * sizeof(uint64_t))};
  }
};

ByteView get_zero_block();

// See Transaction::expect_at_commit.
struct DeferredCompare {
  Field field;
  size_t length = 0;
  size_t object_length = 0;
};

// What the earlier attempts of an operation went through.
struct AttemptHistory {
  uint32_t attempt_count = 0;
  uint32_t lost_claim_count = 0;  // The attempts that claimed a unit in use.
  uint32_t failed_allocation_count = 0;
  uint32_t contended_search_count = 0;
  std::vector<DeferredCompare> deferred_compares;  // The compares of the last commit.
  bool lacks_gap_blocks = false;                   // See GapMap::store_changes.
  bool has_write_hold = false;                     // See run_content_steps.
  bool has_dropped_guesses = false;                // See Transaction::get_guess_deadline.
  bool is_open_on_mount = false;                   // See load_writable_file.
  Cache::Pins pins;
};

class Transaction {
 public:
  Transaction(Volume& volume, Deadline deadline, AttemptHistory& history);
  Transaction(const Transaction&) = delete;
  Transaction& operator=(const Transaction&) = delete;
  ~Transaction();

  Volume& get_volume() const { return volume_; }
  Deadline get_deadline() const { return deadline_; }
  uint32_t get_attempt_index() const { return history_.attempt_count; }
  AttemptHistory& get_history() const { return history_; }
  // Returns the same wall time in each call.
  Timestamp get_time();
  // Returns the same random, odd value in each call.
  uint64_t get_version_delta();

  // Returns the cached object, or null. The results of find, fetch and load are valid until the
  // next use of the cache.
  const Bytes* find(Address object, size_t length);
  // Caches bytes that the operation has read.
  ByteView store(uint64_t key, Bytes&& bytes);
  // Treats the cached object as after a failed compare of `field`; see expect.
  void correct_field(Field field, ByteView actual);
  // Reads the object into the cache.
  Task<ByteView> fetch(Address object, size_t length);
  // Returns the cached object, and fetches it on a miss.
  Task<ByteView> load(Address object, size_t length);
  // Returns whether `count` units of `table` can be at `address`. A stale pointer can be anything.
  bool is_valid_address(Table table, Address address, size_t count = 1);

  // Compares a field. A mismatch corrects it in the cached object, so that the next attempt needs
  // no read, and refreshes the rest of the object in the background.
  void expect(Field field, ByteView expected, ByteView mask = {});
  // Like expect, for a field whose change makes the whole cached object useless, so it is evicted.
  void expect_identity(Field field, ByteView expected);
  // Like expect, for an object that is cached under `key` and needs no refresh.
  void expect_guess(uint64_t key, Field field, ByteView expected, ByteView mask = {});
  // Compares bits of an uncached bitmap of an external pool.
  void expect_pool_bits(Field field, ByteView expected, ByteView mask);
  // Makes commit load the object, and expect `length` bytes of it.
  void expect_at_commit(Field field, size_t length, size_t object_length) {
    deferred_compares_.push_back({field, length, object_length});
  }
  // Declares that expect_guess takes the uncached object under `key` for `length` zeros. It enters
  // the cache only if that is wrong.
  void guess_zeros(uint64_t key, size_t length) { zero_guesses_.emplace_back(key, length); }

  // The commit applies these three to the cached object too.
  void write(Field field, ByteView data);
  void add(Field field, int64_t delta);
  void create(Address object, ByteView data);
  // These functions leave the cache alone.
  void write_uncached(Address address, ByteView data, ByteView mask = {});
  void add_uncached(Address address, int64_t delta);
  void maximize(Address address, uint64_t value);
  // These two functions return the index into TransactionResult::reads.
  size_t read(Address address, size_t length);
  size_t read_indirect(NodeId node_id, std::span<const ReadPointer> pointers, size_t length);
  void cache_on_commit(uint64_t key, ByteView data);
  void evict_on_commit(uint64_t key);
  // See Channel::start_background_task. Replaces the task of an earlier call.
  void start_on_commit(uint64_t key, Task<> task) { follow_up_.emplace(key, std::move(task)); }

  // Takes `count` adjacent free units, preferably on `node_id`, and returns their address.
  Task<Address> claim(Table table, NodeId node_id, size_t count = 1);
  // Like claim, but returns nothing if `node_id` was recently found full.
  Task<std::optional<Address>> claim_on_node(Table table, NodeId node_id, size_t count);
  // Declares that at least `count` blocks will be claimed, which lets ENOSPC be certain earlier.
  void set_min_block_count(uint64_t count) { min_block_count_ = count; }
  bool has_claims() const { return !claims_.empty(); }
  // Lets the node choose free blocks of `group`, and stores an unwritten pointer to one in each of
  // `pointers`. At most one call, and no claim, in a transaction: the node could pick a block
  // twice.
  void allocate_blocks(Address group, std::span<const Field> pointers);
  // `address` may have kUnwrittenFlag. Such a block came from an allocate item, and the next one
  // will probably take it again, so it does not become a candidate for claims.
  void release(Table table, Address address, size_t count = 1);

  // For a transaction that only changes holds or abandoned locks. See liveness.h.
  void omit_fence() { needs_fence_ = false; }
  // For a change of this client's locks. The next one excludes it; see OwnerLocks::version.
  void mark_as_lock_change() { is_lock_change_ = true; }
  // Subjects the commit to the Cancellation of the awaiting task.
  void mark_as_cancellable() { is_cancellable_ = true; }
  // Declares that only the cache leads to the node of the items. See get_guess_deadline.
  void set_guessed_node(bool is_guessed) { has_guessed_node_ = is_guessed; }
  // For an update that can discard the old version of what earlier updates have written. It fails
  // with EIO after any rollback but the first `rollback_count`.
  void require_earlier_updates(uint64_t rollback_count) {
    expected_rollback_count_ = rollback_count;
  }
  void require_durable_result() { ack_ = Acknowledgment::kDurable; }

  // Executes the items. Fails with ERESTART if a compare or the allocation fails.
  Task<TransactionResult> commit();
  // Turns the `bytes` of `object` that the committed transaction has read into those that it has
  // left. Precondition: no write to `object` has a mask.
  void apply_modifications(Address object, const TransactionResult& result, Bytes& bytes) const;
  // Lets a read-only transaction commit again, with other reads under the same compares.
  void keep_only_compares();
  // Lets a read-only transaction commit again, with other items.
  void clear_items();
  // Returns ERESTART if `error` was derived from stale bytes, else `error`.
  Task<> confirm_error(Error error);

 private:
  struct Guard {
    enum class Kind : uint8_t { kField, kIdentity, kGuess, kClaim, kPoolBits, kFence } kind;
    uint64_t key;  // The cache key, the index into claims_, or the node of a fence.
    uint32_t offset;
  };
  struct CacheUpdate {
    enum class Kind : uint8_t { kInsert, kEvict, kWrite, kAdd } kind;
    uint64_t key;
    uint32_t offset;
    // A range of cache_data_.
    uint32_t data_position;
    uint32_t data_length;
  };
  struct TableBits {
    Table table;
    BitmapBits bits;
    bool is_candidate = true;
  };

  // Returns until when the attempt waits for `node_id` and the nodes of its items. If those are
  // several, a stale object or a substitute may have led to one that the operation does not need.
  // The wait is then short, once, and drop_guesses follows.
  Deadline get_guess_deadline(NodeId node_id) const;
  // Evicts the compared objects, and returns ERESTART.
  Error drop_guesses();
  void record_cache_update(CacheUpdate::Kind kind, Field field, ByteView data);
  Address record_claim(Table table, BitmapBits bits);
  void drop_claims();
  void append_bitmap_items();
  bool is_fence_missing() const {
    return needs_fence_ && (is_lock_change_ || volume_.state.has_granted_lock());
  }
  Task<> append_fence_compare();
  Task<> append_deferred_compares();
  void record_unknown_outcome();
  void apply_to_cache(const CacheUpdate& update);
  uint64_t get_allocated_pointer(const TransactionResult& result, size_t index) const {
    return allocation_base_ + result.allocations[0][index] * kBlockBytes;
  }
  void handle_commit(const TransactionResult& result);
  // Returns ERESTART.
  Task<> handle_failure(const TransactionResult& result);
  void correct_guess(const Guard& guard, ByteView actual);

  Volume& volume_;
  Deadline deadline_;
  AttemptHistory& history_;
  Timestamp time_ = 0;
  uint64_t version_delta_ = 0;
  std::optional<Acknowledgment> ack_;
  std::optional<uint64_t> expected_rollback_count_;
  bool needs_fence_ = true;
  bool is_lock_change_ = false;
  bool is_cancellable_ = false;
  bool has_guessed_node_ = false;
  Minitransaction items_;
  std::optional<NodeId> substitute_node_id_;  // For a node that is nearly full.
  Address unknown_address_ = 0;               // One that is_valid_address found in no node.
  size_t read_count_ = 0;
  uint64_t min_block_count_ = 0;
  size_t confirmed_guard_count_ = 0;
  absl::InlinedVector<Guard, 12> guards_;  // One for each compare item.
  absl::InlinedVector<std::pair<uint64_t, size_t>, 2> zero_guesses_;
  std::vector<DeferredCompare> deferred_compares_;
  absl::InlinedVector<CacheUpdate, 8> cache_updates_;
  absl::InlinedVector<char, 512> cache_data_;
  absl::InlinedVector<TableBits, 3> claims_;
  absl::InlinedVector<TableBits, 4> releases_;
  Address allocation_base_ = 0;
  absl::InlinedVector<Field, 4> allocated_pointers_;
  std::optional<std::pair<uint64_t, Task<>>> follow_up_;
};

// Runs `stage(transaction)` with a new transaction until it ends without a restart. A call that
// has already waited, for example for a mutex, passes the deadline from its start.
template <typename Stage>
std::invoke_result_t<Stage, Transaction&> run_transaction(
    Volume& volume, Stage stage, std::optional<Deadline> call_deadline = std::nullopt) {
  const Deadline deadline = call_deadline ? *call_deadline : volume.channel.make_deadline();
  for (AttemptHistory history;; ++history.attempt_count) {
    Transaction transaction(volume, deadline, history);
    auto result = co_await stage(transaction).capture();
    if (result.ok()) co_return *std::move(result);
    const Result<> confirmed = co_await transaction.confirm_error(result.error()).capture();
    if (confirmed.error().number != ERESTART) co_return confirmed.error();
  }
}

template <typename T>
Task<> discard_result(Task<T> task) {
  co_await task;
  co_return kDone;
}

// Repeats a transaction that commits a bounded part of a change, until it returns true. Each part
// has a timeout of its own.
template <typename Stage>
Task<> run_until_complete(Volume& volume, Stage stage,
                          std::optional<Deadline> first_deadline = std::nullopt) {
  bool is_complete = co_await run_transaction(volume, stage, first_deadline);
  while (!is_complete) is_complete = co_await run_transaction(volume, stage);
  co_return kDone;
}

// Like run_until_complete, for a change whose parts the application can observe.
template <typename Stage>
Task<> run_partial_changes(Volume& volume, Stage stage) {
  const bool is_complete = co_await run_transaction(volume, stage);
  if (is_complete) co_return kDone;
  const Result<> rest = co_await run_until_complete(volume, stage).capture();
  if (!rest.ok()) co_return make_partial_change_error(rest.error());
  co_return kDone;
}

}  // namespace minitx::fs
