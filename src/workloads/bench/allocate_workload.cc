// Node 0 holds the bitmap. An allocation stores its bit index in the slot's record on a second
// node, and counts itself on a third. The slot's next minitransaction compares that record.
#include <bit>
#include <deque>

#include "bench/hot_workloads.h"

namespace minitx::bench {
namespace {

constexpr uint32_t kParticipantCount = 3;
constexpr uint64_t kBitmapOffset = 0;
constexpr uint64_t kAllocationCounterOffset = 0;
constexpr uint64_t kFirstRecordOffset = kWordBytes;
constexpr uint64_t kMaxBitmapBytes = kScratchBytes - kFirstRecordOffset;
// With frees, a slot holds this many bits, so that a freed bit has no recent writer.
constexpr size_t kHeldBitCount = 4;
enum OperationKindIndex : uint32_t { kAllocate, kFree };

// Returns the same bits on every host.
Bytes generate_initial_bitmap(const AllocateOptions& options) {
  Bytes bitmap(options.bitmap_bytes, '\0');
  RandomEngine random(options.bitmap_bytes);
  std::bernoulli_distribution is_set(options.fill_fraction);
  for (uint64_t index = 0; options.fill_fraction > 0 && index < 8 * bitmap.size(); ++index) {
    if (is_set(random)) bitmap[index / 8] |= 1 << index % 8;
  }
  return bitmap;
}

struct AllocateState {
  explicit AllocateState(const AllocateOptions& allocate_options)
      : options(allocate_options), expected_words(kMaxBitmapBytes / kWordBytes) {}

  // Returns the previous value of the bit.
  bool set_expected_bit(uint64_t index) {
    return (expected_words[index / 64].fetch_or(uint64_t{1} << index % 64) >> index % 64 & 1) != 0;
  }
  void clear_expected_bit(uint64_t index) {
    expected_words[index / 64] &= ~(uint64_t{1} << index % 64);
  }

  const AllocateOptions options;
  uint32_t node_count = 0;
  uint64_t initial_bit_count = 0;
  // The bits that were set at the start, or that a client of this host holds.
  SharedArray<std::atomic<uint64_t>> expected_words;
  OutcomeTracker outcomes;
};

class AllocateSlot final : public Slot {
 public:
  AllocateSlot(ClientContext& context, uint32_t slot_index, AllocateState& state)
      : Slot(context, slot_index),
        state_(state),
        record_node_id_(1 + get_global_index() % (state.node_count - 1)),
        counter_node_id_(1 + record_node_id_ % (state.node_count - 1)),
        record_offset_(kFirstRecordOffset + get_global_index() * kWordBytes) {}

 private:
  void begin_operation() override {
    if (record_) transaction_.compare(record_node_id_, record_offset_, encode_word(*record_));
    kind_index_ = held_bits_.size() >= kHeldBitCount ? kFree : kAllocate;
    if (kind_index_ == kAllocate) {
      const AllocationReference reference = {.scale = kWordFactor};
      transaction_.allocate(0, kBitmapOffset, state_.options.bitmap_bytes)
          .write(record_node_id_, record_offset_, encode_word(0), {}, {&reference, 1})
          .add(counter_node_id_, kAllocationCounterOffset, encode_delta(1));
    } else {
      const uint64_t bit_index = held_bits_.front();
      held_bits_.pop_front();
      // Another client may be given the bit before this one has its reply.
      state_.clear_expected_bit(bit_index);
      const Bytes mask(1, static_cast<char>(1 << bit_index % 8));
      transaction_.compare(0, kBitmapOffset + bit_index / 8, mask, mask)
          .write(0, kBitmapOffset + bit_index / 8, Bytes(1, '\0'), mask)
          .write(record_node_id_, record_offset_, encode_word(0))
          .add(counter_node_id_, kAllocationCounterOffset, encode_delta(-1));
    }
    execute();
  }

  void handle_result(const TransactionResult& result) override {
    if (!result.failed_allocations.empty()) {
      return finish_operation({StatusCode::kResourceExhausted,
                               "the bitmap is full; use --free or a shorter --duration"});
    }
    if (!result.committed) {
      report_unless_rolled_back("a record or a held bit has changed");
      record_.reset();
      return finish_operation({StatusCode::kAborted, "compare failed"});
    }
    record_ = kind_index_ == kAllocate ? result.allocations.at(0).at(0) : 0;
    if (kind_index_ == kAllocate) {
      if (*record_ >= 8 * state_.options.bitmap_bytes || state_.set_expected_bit(*record_)) {
        report_unless_rolled_back(fmt::format("bit was not free: bit_index={}", *record_));
      }
      if (state_.options.frees_bits) held_bits_.push_back(*record_);
    }
    finish_operation();
  }

  void handle_error(const Status& status) override {
    // A free that failed leaves its bit set, which the expected bitmap no longer shows.
    state_.outcomes.record_error(kind_index_ == kFree ? Status(StatusCode::kOutcomeUnknown, "")
                                                      : status);
    record_.reset();
  }

  void report_unless_rolled_back(const std::string& message) {
    if (!state_.outcomes.is_rollback_possible(context_.get_client())) {
      context_.report_wrong_answer(message);
    }
  }

  AllocateState& state_;
  const NodeId record_node_id_;
  const NodeId counter_node_id_;
  const uint64_t record_offset_;
  std::optional<uint64_t> record_;
  std::deque<uint64_t> held_bits_;
};

class AllocateWorkload final : public Workload {
 public:
  explicit AllocateWorkload(const AllocateOptions& options) : state_(options) {}

  std::string get_name() const override { return "hot allocate"; }
  std::vector<OperationKind> get_operation_kinds() const override {
    return {{"allocate"}, {"free"}};
  }

  Status set_up(Client& client, const BenchOptions& options) override {
    const uint64_t bitmap_bytes = state_.options.bitmap_bytes;
    const uint64_t record_bytes = kWordBytes * options.total_client_count * options.depth;
    if (bitmap_bytes == 0 || bitmap_bytes % kWordBytes != 0 || bitmap_bytes > kMaxBitmapBytes ||
        record_bytes > kMaxBitmapBytes) {
      return make_error(StatusCode::kInvalidArgument,
                        "the bitmap must be a multiple of 8 bytes, and it and the records must "
                        "each fit the limit: bitmap_bytes={} record_bytes={} limit={}",
                        bitmap_bytes, record_bytes, kMaxBitmapBytes);
    }
    state_.node_count = std::max(client.get_node_count(), kParticipantCount);
    state_.outcomes.begin_run(client, options);
    MINITX_RETURN_IF_ERROR(
        check_footprint(client, options, state_.node_count,
                        std::max(bitmap_bytes, kFirstRecordOffset + record_bytes)));
    const Bytes bitmap = generate_initial_bitmap(state_.options);
    for (size_t index = 0; index < bitmap_bytes / kWordBytes; ++index) {
      state_.expected_words[index] = load_integer(bitmap, index);
      state_.initial_bit_count += std::popcount(load_integer(bitmap, index));
    }
    if (options.first_client_index != 0) return {};
    Minitransaction transaction;
    transaction.write(0, kBitmapOffset, bitmap);
    for (NodeId node_id = 1; node_id < state_.node_count; ++node_id) {
      transaction.write(node_id, kAllocationCounterOffset, encode_word(0));
    }
    return client.create_session()->execute(transaction).status;
  }

  StatusOr<std::unique_ptr<Worker>> create_worker(ClientContext& context) override {
    return create_slot_worker<AllocateSlot>(context, state_);
  }

  Status verify(Client& client, uint32_t killed_client_count, Counters&) override {
    Minitransaction transaction;
    transaction.read(0, kBitmapOffset, state_.options.bitmap_bytes);
    for (NodeId node_id = 1; node_id < state_.node_count; ++node_id) {
      transaction.read(node_id, kAllocationCounterOffset, kWordBytes);
    }
    const TransactionResult result = client.create_session()->execute(transaction);
    MINITX_RETURN_IF_ERROR(result.status);
    uint64_t counted_bit_count = state_.initial_bit_count;
    for (const Bytes& counter : std::span(result.reads).subspan(1)) {
      counted_bit_count += decode_word(counter);
    }
    uint64_t set_bit_count = 0;
    uint64_t missing_bit_count = 0;
    uint64_t extra_bit_count = 0;
    for (size_t index = 0; index < state_.options.bitmap_bytes / kWordBytes; ++index) {
      const uint64_t word = load_integer(result.reads[0], index);
      set_bit_count += std::popcount(word);
      missing_bit_count += std::popcount(state_.expected_words[index] & ~word);
      extra_bit_count += std::popcount(~state_.expected_words[index] & word);
    }
    const bool has_wrong_bits =
        missing_bit_count > 0 ||
        (extra_bit_count > 0 && state_.outcomes.has_every_outcome(killed_client_count));
    if (set_bit_count == counted_bit_count &&
        (!has_wrong_bits || state_.outcomes.is_rollback_possible(client))) {
      return {};
    }
    return make_error(StatusCode::kCorruption,
                      "wrong bitmap: set_bit_count={} counted_bit_count={} missing_bit_count={} "
                      "extra_bit_count={}",
                      set_bit_count, counted_bit_count, missing_bit_count, extra_bit_count);
  }

 private:
  AllocateState state_;
};

}  // namespace

std::unique_ptr<Workload> create_allocate_workload(const AllocateOptions& options) {
  return std::make_unique<AllocateWorkload>(options);
}

}  // namespace minitx::bench
