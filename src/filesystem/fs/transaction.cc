#include "fs/transaction.h"

#include <algorithm>
#include <bit>

#include "fs/liveness.h"
#include "fs/placement.h"
#include "fs/sweeper.h"

namespace minitx::fs {
namespace {

constexpr uint32_t kMaxLostClaimCount = 3;
constexpr uint32_t kMaxFailedAllocationCount = 2;
constexpr uint32_t kMaxSearchDelayExponent = 9;
// See Transaction::get_guess_deadline. A lookup can need two such waits.
constexpr Duration kGuessTimeout = std::chrono::seconds(1);
constexpr int kGuessesPerTimeout = 4;

// Inodes and blocks then come from a random node. A nearly full node always shows a few units that
// were just freed, and every client then searches its bitmaps and tries the same ones.
bool is_node_nearly_full(const AttemptHistory& history) {
  return history.lost_claim_count >= kMaxLostClaimCount ||
         history.failed_allocation_count >= kMaxFailedAllocationCount;
}

// Leaves the cache alone if it no longer has `cached`: a commit may be newer than the read.
Task<> refresh_object(Volume& volume, Address object, Bytes cached) {
  Bytes current =
      co_await volume.channel.read(object, cached.size(), volume.channel.make_deadline());
  Bytes* entry = volume.cache.find(object);
  if (entry != nullptr && *entry == cached) *entry = std::move(current);
  co_return kDone;
}

// Returns once the client knows the group of `address`, which exists.
Task<> wait_for_membership(Channel& channel, Address address, Deadline deadline) {
  constexpr Duration kRetryDelay = std::chrono::milliseconds(50);
  while (true) {
    // A read outside the known nodes makes the client ask a manager.
    const Result<Bytes> result = co_await channel.read(address, 1, deadline).capture();
    if (channel.contains(address)) co_return kDone;
    if (result.error().number == ETIMEDOUT) co_return result.error();
    co_await channel.sleep_for(kRetryDelay);
  }
}

Minitransaction take_spare_items(Volume& volume) {
  if (volume.spare_items.empty()) return {};
  Minitransaction items = std::move(volume.spare_items.back());
  volume.spare_items.pop_back();
  return items;
}

void recycle_items(Volume& volume, Minitransaction&& items) {
  // A large write must not keep its buffer.
  constexpr size_t kMaxSpareItemCount = 32;
  if (items.get_items().size() > kMaxSpareItemCount) return;
  items.clear();
  volume.spare_items.push_back(std::move(items));
}

}  // namespace

Timestamp get_current_time() {
  return Duration(std::chrono::system_clock::now().time_since_epoch()).count();
}

ByteView get_zero_block() {
  static constexpr std::array<char, kBlockBytes> kZeros = {};
  return view_bytes(kZeros);
}

Transaction::Transaction(Volume& volume, Deadline deadline, AttemptHistory& history)
    : volume_(volume), deadline_(deadline), history_(history), items_(take_spare_items(volume)) {}

Transaction::~Transaction() {
  drop_claims();
  recycle_items(volume_, std::move(items_));
}

void Transaction::drop_claims() {
  for (const TableBits& claim : claims_) {
    if (claim.bits.mask == 0) continue;
    volume_.free_space.end_claim(claim.table, claim.bits);
    volume_.free_space.add_candidate_bits(claim.table, claim.bits);
  }
  claims_.clear();
}

Timestamp Transaction::get_time() {
  // No step between two such times cancels the wraparound of an update count; see make_attributes.
  constexpr Timestamp kResolution = 4;
  if (time_ == 0) time_ = get_current_time() / kResolution * kResolution;
  return time_;
}

uint64_t Transaction::get_version_delta() {
  if (version_delta_ == 0) version_delta_ = volume_.random() | 1;
  return version_delta_;
}

const Bytes* Transaction::find(Address object, size_t length) {
  history_.pins.add_key(volume_.cache, object);
  const Bytes* bytes = volume_.cache.find(object);
  return bytes != nullptr && bytes->size() == length ? bytes : nullptr;
}

ByteView Transaction::store(uint64_t key, Bytes&& bytes) {
  history_.pins.add_key(volume_.cache, key);
  return volume_.cache.insert(key, std::move(bytes));
}

void Transaction::correct_field(Field field, ByteView actual) {
  correct_guess({Guard::Kind::kField, field.object, field.offset}, actual);
}

Task<ByteView> Transaction::fetch(Address object, size_t length) {
  const Deadline deadline = get_guess_deadline(get_node_id(object));
  Result<Bytes> bytes = co_await volume_.channel.read(object, length, deadline).capture();
  if (bytes.error().number == ETIMEDOUT && deadline < deadline_) co_return drop_guesses();
  if (!bytes.ok()) co_return bytes.error();
  co_return store(object, *std::move(bytes));
}

Deadline Transaction::get_guess_deadline(NodeId node_id) const {
  const auto is_elsewhere = [=](const auto& item) { return item.node_id != node_id; };
  if (history_.has_dropped_guesses ||
      (!has_guessed_node_ && std::ranges::none_of(items_.get_items(), is_elsewhere))) {
    return deadline_;
  }
  const Duration timeout = std::min(kGuessTimeout, volume_.options.timeout / kGuessesPerTimeout);
  return std::min(deadline_, Deadline::clock::now() + timeout);
}

Error Transaction::drop_guesses() {
  for (const Guard& guard : guards_) {
    if (guard.kind != Guard::Kind::kField && guard.kind != Guard::Kind::kIdentity &&
        guard.kind != Guard::Kind::kGuess) {
      continue;
    }
    volume_.cache.erase(guard.key);
    history_.has_dropped_guesses = true;
  }
  if (!claims_.empty()) volume_.free_space.distrust_substitutes();
  return make_restart();
}

Task<ByteView> Transaction::load(Address object, size_t length) {
  if (const Bytes* cached = find(object, length)) co_return *cached;
  co_return co_await fetch(object, length);
}

bool Transaction::is_valid_address(Table table, Address address, size_t count) {
  if (!volume_.geometry[table].contains(address, count)) return false;
  if (volume_.channel.contains(address)) return true;
  if (get_node_id(address) < kMaxNodeCount && get_offset(address) >= kGroupBytes)
    unknown_address_ = address;
  return false;
}

void Transaction::expect(Field field, ByteView expected, ByteView mask) {
  items_.compare(get_node_id(field.object), get_offset(field.get_address()), expected, mask);
  guards_.push_back({Guard::Kind::kField, field.object, field.offset});
}

void Transaction::expect_identity(Field field, ByteView expected) {
  expect(field, expected);
  guards_.back().kind = Guard::Kind::kIdentity;
}

void Transaction::expect_guess(uint64_t key, Field field, ByteView expected, ByteView mask) {
  items_.compare(get_node_id(field.object), get_offset(field.get_address()), expected, mask);
  guards_.push_back({Guard::Kind::kGuess, key, field.offset});
}

void Transaction::expect_pool_bits(Field field, ByteView expected, ByteView mask) {
  expect(field, expected, mask);
  guards_.back().kind = Guard::Kind::kPoolBits;
}

void Transaction::write(Field field, ByteView data) {
  write_uncached(field.get_address(), data);
  record_cache_update(CacheUpdate::Kind::kWrite, field, data);
}

void Transaction::add(Field field, int64_t delta) {
  if (delta == 0) return;
  add_uncached(field.get_address(), delta);
  record_cache_update(CacheUpdate::Kind::kAdd, field, view_bytes(delta));
}

void Transaction::create(Address object, ByteView data) {
  write_uncached(object, data);
  cache_on_commit(object, data);
}

void Transaction::write_uncached(Address address, ByteView data, ByteView mask) {
  items_.write(get_node_id(address), get_offset(address), data, mask);
}

void Transaction::add_uncached(Address address, int64_t delta) {
  items_.add(get_node_id(address), get_offset(address), delta);
}

void Transaction::maximize(Address address, uint64_t value) {
  items_.maximize(get_node_id(address), get_offset(address), value);
}

size_t Transaction::read(Address address, size_t length) {
  items_.read(get_node_id(address), get_offset(address), length);
  return read_count_++;
}

size_t Transaction::read_indirect(NodeId node_id, std::span<const ReadPointer> pointers,
                                  size_t length) {
  items_.read_indirect(node_id, pointers, length);
  return read_count_++;
}

void Transaction::cache_on_commit(uint64_t key, ByteView data) {
  record_cache_update(CacheUpdate::Kind::kInsert, {key}, data);
}

void Transaction::evict_on_commit(uint64_t key) {
  record_cache_update(CacheUpdate::Kind::kEvict, {key}, {});
}

void Transaction::record_cache_update(CacheUpdate::Kind kind, Field field, ByteView data) {
  cache_updates_.push_back({kind, field.object, field.offset,
                            static_cast<uint32_t>(cache_data_.size()),
                            static_cast<uint32_t>(data.size())});
  cache_data_.insert(cache_data_.end(), data.begin(), data.end());
}

Task<Address> Transaction::claim(Table table, NodeId node_id, size_t count) {
  if (is_node_nearly_full(history_) && !is_bound_to_node(table)) {
    if (!substitute_node_id_) {
      substitute_node_id_ = co_await choose_serving_node(volume_, node_id, deadline_);
    }
    node_id = *substitute_node_id_;
  }
  FreeSpace& free_space = volume_.free_space;
  const uint64_t ended_count = free_space.get_ended_count(table);
  const Result<BitmapBits> bits =
      co_await free_space.take(table, node_id, count, deadline_).capture();
  if (bits.ok()) co_return record_claim(table, *bits);
  uint64_t own_count = 0;
  for (const TableBits& own : claims_)
    own_count += own.table == table ? std::popcount(own.bits.mask) : 0;
  const uint64_t claimed_count = free_space.get_taken_count(table) - ended_count;
  if (bits.error().number != ENOSPC || is_bound_to_node(table) ||
      claimed_count < std::max(own_count + 1, min_block_count_)) {
    co_return bits.error();
  }
  // The search skipped units that other operations had claimed, and those may not commit. Random
  // delays let each operation search alone.
  drop_claims();
  const uint32_t exponent = std::min(history_.contended_search_count++, kMaxSearchDelayExponent);
  co_await volume_.channel.sleep_for(
      std::chrono::microseconds(volume_.random() % (1000U << exponent)));
  co_return make_restart();
}

Task<std::optional<Address>> Transaction::claim_on_node(Table table, NodeId node_id, size_t count) {
  const auto bits = co_await volume_.free_space.take_on_node(table, node_id, count, deadline_);
  if (!bits) co_return std::nullopt;
  co_return record_claim(table, *bits);
}

Address Transaction::record_claim(Table table, BitmapBits bits) {
  if (!claims_.empty() && claims_.back().bits.word_address == bits.word_address) {
    claims_.back().bits.mask |= bits.mask;
  } else {
    claims_.push_back({table, bits});
  }
  return volume_.geometry[table].get_unit_address(bits);
}

void Transaction::allocate_blocks(Address group, std::span<const Field> pointers) {
  const TableLayout& layout = volume_.geometry[Table::kBlocks];
  items_.allocate(get_node_id(group), get_offset(group) + layout.bitmap_offset,
                  layout.unit_count / 8, pointers.size());
  allocation_base_ = (group + layout.table_offset) | kUnwrittenFlag;
  for (const Field& pointer : pointers) {
    const AllocationReference reference = {
        .result_index = static_cast<uint32_t>(allocated_pointers_.size()),
        .base = allocation_base_,
        .scale = kBlockBytes};
    items_.write(get_node_id(pointer.object), get_offset(pointer.get_address()),
                 view_bytes(uint64_t{0}), {}, {&reference, 1});
    allocated_pointers_.push_back(pointer);
  }
}

void Transaction::release(Table table, Address address, size_t count) {
  const BitmapBits bits = volume_.geometry[table].get_bits(address & ~kUnwrittenFlag, count);
  if (!releases_.empty() && releases_.back().bits.word_address == bits.word_address) {
    releases_.back().bits.mask |= bits.mask;
  } else {
    releases_.push_back({table, bits, (address & kUnwrittenFlag) == 0});
  }
}

void Transaction::append_bitmap_items() {
  const ByteView zero_word = get_zero_block().substr(0, sizeof(uint64_t));
  for (size_t index = 0; index < claims_.size(); ++index) {
    const BitmapBits& bits = claims_[index].bits;
    items_.compare(get_node_id(bits.word_address), get_offset(bits.word_address), zero_word,
                   view_bytes(bits.mask));
    guards_.push_back({Guard::Kind::kClaim, index, 0});
    write_uncached(bits.word_address, view_bytes(bits.mask), view_bytes(bits.mask));
  }
  for (const TableBits& release : releases_) {
    write_uncached(release.bits.word_address, zero_word, view_bytes(release.bits.mask));
  }
}

Task<> Transaction::append_fence_compare() {
  const Cancellation* cancellation = co_await CancellationAwaiter();
  if (cancellation != nullptr && cancellation->omits_fences()) {
    omit_fence();
    co_return kDone;
  }
  const NodeId node_id = items_.get_items()[0].node_id;
  const uint64_t fence = co_await load_fence(volume_, node_id, deadline_);
  items_.compare(node_id, get_offset(get_fence_address(node_id)), view_bytes(fence));
  guards_.push_back({Guard::Kind::kFence, node_id, 0});
  needs_fence_ = false;
  co_return kDone;
}

Task<> Transaction::append_deferred_compares() {
  for (const DeferredCompare& compare : history_.deferred_compares) {
    const ByteView object = co_await load(compare.field.object, compare.object_length);
    expect_guess(compare.field.object, compare.field,
                 object.substr(compare.field.offset, compare.length));
  }
  co_return kDone;
}

void Transaction::record_unknown_outcome() {
  const auto is_update = [](const auto& item) {
    return item.kind != ItemKind::kCompare && item.kind != ItemKind::kRead &&
           item.kind != ItemKind::kIndirectRead;
  };
  if (is_lock_change_ || std::ranges::none_of(items_.get_items(), is_update)) return;
  for (const Guard& guard : guards_) {
    if (guard.kind == Guard::Kind::kFence)
      ++volume_.state.unknown_update_counts[static_cast<NodeId>(guard.key)];
  }
}

Task<TransactionResult> Transaction::commit() {
  history_.deferred_compares = std::exchange(deferred_compares_, {});
  if (!history_.deferred_compares.empty()) co_await append_deferred_compares();
  append_bitmap_items();
  if (is_fence_missing()) co_await append_fence_compare();
  Cancellation* cancellation = nullptr;
  if (is_cancellable_) cancellation = co_await CancellationAwaiter();
  if (auto error = volume_.channel.check_rollback_count(expected_rollback_count_)) co_return *error;
  const Deadline send_deadline = get_guess_deadline(items_.get_items()[0].node_id);
  Channel::Exchange exchange = volume_.channel.send(items_, send_deadline, ack_, cancellation);
  TransactionResult result = co_await exchange;
  if (!result.status.ok()) {
    auto recovered = co_await volume_.channel
                         .recover_result(result, items_, deadline_, ack_, cancellation,
                                         send_deadline, expected_rollback_count_)
                         .capture();
    const int error_number = recovered.error().number;
    if (send_deadline < deadline_ && (error_number == ETIMEDOUT || error_number == EINPROGRESS)) {
      const Error restart = drop_guesses();
      if (error_number == ETIMEDOUT) co_return restart;
    }
    if (recovered.error().number == EINPROGRESS) record_unknown_outcome();
    if (!recovered.ok()) co_return recovered.error();
    result = *std::move(recovered);
  }
  if (!result.committed) co_await handle_failure(result);
  confirmed_guard_count_ = guards_.size();
  handle_commit(result);
  co_return result;
}

Task<> Transaction::confirm_error(Error error) {
  // The transaction may have stored a reference that this client does not know.
  if (error.number == EINPROGRESS && volume_.state.is_registered()) request_repair(volume_);
  const bool is_derived = error.number != ERESTART && error.number != ETIMEDOUT &&
                          error.number != EINPROGRESS && error.number != EINTR;
  if (!is_derived) co_return error;
  if (confirmed_guard_count_ != guards_.size()) {
    keep_only_compares();
    // Without these, the attempt after a failed confirmation would always have stale bytes for
    // them.
    if (!history_.deferred_compares.empty()) co_await append_deferred_compares();
    if (is_fence_missing()) co_await append_fence_compare();
    const Deadline deadline = get_guess_deadline(items_.get_items()[0].node_id);
    const Result<TransactionResult> result =
        co_await volume_.channel.execute(items_, deadline, ack_).capture();
    if (result.error().number == ETIMEDOUT && deadline < deadline_) co_return drop_guesses();
    if (!result.ok()) co_return result.error();
    if (!result->committed) co_return co_await handle_failure(*result);
  }
  if (unknown_address_ == 0) co_return error;
  // The cluster may have grown. The group table is current even if the client's membership is not.
  if (!volume_.channel.contains(unknown_address_)) {
    co_await volume_.groups.load(deadline_);
    if (!volume_.groups.owns_group(unknown_address_)) co_return error;
    co_await wait_for_membership(volume_.channel, unknown_address_, deadline_);
  }
  co_return make_restart();
}

void Transaction::apply_modifications(Address object, const TransactionResult& result,
                                      Bytes& bytes) const {
  const auto store = [&](size_t offset, ByteView data) {
    bytes.replace(offset, data.size(), data);
  };
  for (const Minitransaction::Item& item : items_.get_items()) {
    // An address before the object wraps around to a large offset.
    const uint64_t offset = make_address(item.node_id, item.offset) - object;
    if (offset >= bytes.size()) continue;
    if (item.kind == ItemKind::kWrite) store(offset, items_.get_data(item));
    if (item.kind != ItemKind::kAdd && item.kind != ItemKind::kMaximize) continue;
    const auto value = parse_bytes<uint64_t>(ByteView(bytes).substr(offset));
    store(offset, view_bytes(item.kind == ItemKind::kAdd ? value + item.operand
                                                         : std::max(value, item.operand)));
  }
  for (size_t index = 0; index < allocated_pointers_.size(); ++index) {
    const Field field = allocated_pointers_[index];
    if (field.object == object)
      store(field.offset, view_bytes(get_allocated_pointer(result, index)));
  }
}

void Transaction::keep_only_compares() {
  const auto is_compare = [](const auto& item) { return item.kind == ItemKind::kCompare; };
  if (std::ranges::all_of(items_.get_items(), is_compare)) return;
  Minitransaction kept = take_spare_items(volume_);
  for (const Minitransaction::Item& item : items_.get_items()) {
    if (!is_compare(item)) continue;
    kept.compare(item.node_id, item.offset, items_.get_data(item), items_.get_mask(item));
  }
  recycle_items(volume_, std::exchange(items_, std::move(kept)));
  read_count_ = 0;
}

void Transaction::clear_items() {
  items_.clear();
  needs_fence_ |= std::ranges::count(guards_, Guard::Kind::kFence, &Guard::kind) > 0;
  guards_.clear();
  read_count_ = 0;
  confirmed_guard_count_ = 0;
}

void Transaction::handle_commit(const TransactionResult& result) {
  for (size_t index = 0; index < allocated_pointers_.size(); ++index) {
    const uint64_t pointer = get_allocated_pointer(result, index);
    record_cache_update(CacheUpdate::Kind::kWrite, allocated_pointers_[index], view_bytes(pointer));
  }
  for (const CacheUpdate& update : cache_updates_) apply_to_cache(update);
  for (const TableBits& claim : claims_) volume_.free_space.end_claim(claim.table, claim.bits);
  claims_.clear();
  for (const TableBits& release : releases_) {
    if (release.is_candidate) volume_.free_space.add_candidate_bits(release.table, release.bits);
  }
  if (follow_up_) {
    volume_.channel.start_background_task(follow_up_->first, std::move(follow_up_->second));
  }
}

Task<> Transaction::handle_failure(const TransactionResult& result) {
  for (const FailedCompare& failure : result.failed_compares) {
    correct_guess(guards_[failure.index], failure.actual);
  }
  history_.lost_claim_count +=
      std::any_of(result.failed_compares.begin(), result.failed_compares.end(),
                  [this](const FailedCompare& failure) {
                    return guards_[failure.index].kind == Guard::Kind::kClaim;
                  });
  history_.failed_allocation_count += result.failed_allocations.size();
  Trace* trace = co_await TraceAwaiter();
  if (trace == nullptr) co_return make_restart();
  const Guard::Kind kind = result.failed_compares.empty()
                               ? Guard::Kind::kClaim
                               : guards_[result.failed_compares[0].index].kind;
  ++(kind == Guard::Kind::kClaim || kind == Guard::Kind::kPoolBits ? trace->bitmap_collision_count
     : kind == Guard::Kind::kGuess                                 ? trace->slot_collision_count
                                                                   : trace->stale_cache_count);
  co_return make_restart();
}

void Transaction::correct_guess(const Guard& guard, ByteView actual) {
  if (guard.kind == Guard::Kind::kPoolBits) return;
  if (guard.kind == Guard::Kind::kIdentity) return volume_.cache.erase(guard.key);
  if (guard.kind == Guard::Kind::kFence) {
    volume_.state.fences.erase(static_cast<NodeId>(guard.key));
    return;
  }
  if (guard.kind == Guard::Kind::kClaim) {
    TableBits& claim = claims_[guard.key];
    const BitmapBits used_bits = {claim.bits.word_address,
                                  parse_bytes<uint64_t>(actual) & claim.bits.mask};
    claim.bits.mask &= ~used_bits.mask;
    volume_.free_space.end_claim(claim.table, used_bits);
    return volume_.free_space.handle_wrong_guess(claim.table, used_bits);
  }
  for (const auto& [key, length] : zero_guesses_) {
    if (key == guard.key && find(key, length) == nullptr) {
      volume_.cache.insert(key, Bytes(length, '\0'));
    }
  }
  record_cache_update(CacheUpdate::Kind::kWrite, {guard.key, guard.offset}, actual);
  apply_to_cache(cache_updates_.back());
  cache_updates_.pop_back();
  const Bytes* object = volume_.cache.find(guard.key);
  if (guard.kind == Guard::Kind::kField && object != nullptr && object->size() > actual.size()) {
    volume_.channel.start_background_task(guard.key, refresh_object(volume_, guard.key, *object));
  }
}

void Transaction::apply_to_cache(const CacheUpdate& update) {
  ByteView data(cache_data_.data() + update.data_position, update.data_length);
  if (update.kind == CacheUpdate::Kind::kInsert) {
    volume_.cache.insert(update.key, Bytes(data));
    return;
  }
  if (update.kind == CacheUpdate::Kind::kEvict) return volume_.cache.erase(update.key);
  Bytes* object = volume_.cache.find(update.key);
  if (object == nullptr || update.offset + data.size() > object->size()) return;
  uint64_t sum = 0;
  if (update.kind == CacheUpdate::Kind::kAdd) {
    sum = parse_bytes<uint64_t>(ByteView(*object).substr(update.offset)) +
          parse_bytes<uint64_t>(data);
    data = view_bytes(sum);
  }
  std::copy(data.begin(), data.end(), object->begin() + update.offset);
}

}  // namespace minitx::fs
