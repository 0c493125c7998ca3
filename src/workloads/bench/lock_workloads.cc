// The scenarios that stress the lock queues: large minitransactions, and deadlocks.
#include "base/node_ids.h"
#include "bench/hot_workloads.h"

namespace minitx::bench {
namespace {

// The first `range_bytes` of the first `node_count` nodes.
struct Ranges {
  uint32_t node_count;
  uint64_t range_bytes;
};

// Returns an error if the bytes of the ranges cannot be the result of whole minitransactions.
using InvariantCheck = Status (*)(const std::vector<Bytes>& ranges);

Status check_zero_sum(const std::vector<Bytes>& ranges) {
  uint64_t sum = 0;
  for (const Bytes& range : ranges) {
    for (size_t index = 0; index < range.size() / kWordBytes; ++index) {
      sum += decode_word(range, index);
    }
  }
  if (sum == 0) return {};
  return make_error(StatusCode::kCorruption, "partial transfer: sum={}", static_cast<int64_t>(sum));
}

Status check_equal_ranges(const std::vector<Bytes>& ranges) {
  if (std::equal(ranges.begin() + 1, ranges.end(), ranges.begin())) return {};
  return {StatusCode::kCorruption, "partial write: the nodes hold different values"};
}

// Checks the invariant in every result that has reads.
template <InvariantCheck kCheck>
class RangeSlot : public Slot {
 public:
  static constexpr InvariantCheck kInvariantCheck = kCheck;

  RangeSlot(ClientContext& context, uint32_t slot_index, const Ranges& ranges)
      : Slot(context, slot_index), ranges_(ranges) {}

 protected:
  void exchange_ranges(ByteView data) {
    for (NodeId node_id = 0; node_id < ranges_.node_count; ++node_id) {
      transaction_.read(node_id, 0, data.size()).write(node_id, 0, data);
    }
    execute();
  }

  void handle_result(const TransactionResult& result) override {
    if (!result.committed) context_.report_wrong_answer("no commit, without a compare item");
    const Status status = result.reads.empty() ? Status() : kCheck(result.reads);
    if (!status.ok()) context_.report_wrong_answer(status.message());
    finish_operation();
  }

  const Ranges& ranges_;
};

class LargeSlot final : public RangeSlot<check_zero_sum> {
 public:
  using RangeSlot::RangeSlot;
  static std::vector<OperationKind> get_operation_kinds() { return {{"large"}, {"small"}}; }

 private:
  void begin_operation() override {
    kind_index_ = get_global_index() == 0 ? 0 : 1;
    if (kind_index_ == 0) return exchange_ranges(Bytes(ranges_.range_bytes, '\0'));
    RandomEngine& random = context_.get_random();
    const auto amount = static_cast<int64_t>(1 + random() % 1000);
    const uint64_t word_count = ranges_.range_bytes / kWordBytes;
    const NodeId source_id = random() % ranges_.node_count;
    const NodeId target_id =
        (source_id + 1 + random() % (ranges_.node_count - 1)) % ranges_.node_count;
    transaction_.add(source_id, random() % word_count * kWordBytes, encode_delta(-amount));
    transaction_.add(target_id, random() % word_count * kWordBytes, encode_delta(amount));
    execute();
  }
};

class DeadlockSlot final : public RangeSlot<check_equal_ranges> {
 public:
  using RangeSlot::RangeSlot;
  static std::vector<OperationKind> get_operation_kinds() { return {{"exchange"}}; }

 private:
  void begin_operation() override {
    exchange_ranges(encode_word(make_random_value(context_.get_random()())));
  }
};

template <typename SlotType>
class RangeWorkload final : public Workload {
 public:
  RangeWorkload(std::string name, Ranges ranges) : name_(std::move(name)), ranges_(ranges) {}

  std::string get_name() const override { return name_; }
  std::vector<OperationKind> get_operation_kinds() const override {
    return SlotType::get_operation_kinds();
  }
  std::optional<std::vector<NodeId>> get_used_node_ids() const override {
    return list_node_ids(ranges_.node_count);
  }

  Status set_up(Client& client, const BenchOptions& options) override {
    if (ranges_.node_count == 0) ranges_.node_count = client.get_node_count();
    ranges_.node_count = std::max(ranges_.node_count, 2U);
    return clear_nodes(client, options, ranges_.node_count, ranges_.range_bytes);
  }

  StatusOr<std::unique_ptr<Worker>> create_worker(ClientContext& context) override {
    return create_slot_worker<SlotType>(context, ranges_);
  }

  Status verify(Client& client, uint32_t, Counters&) override {
    const auto ranges = read_nodes(client, ranges_.node_count, 0, ranges_.range_bytes);
    return ranges.ok() ? SlotType::kInvariantCheck(*ranges) : ranges.status();
  }

 private:
  const std::string name_;
  Ranges ranges_;
};

}  // namespace

std::unique_ptr<Workload> create_large_workload(uint32_t node_count, uint64_t range_bytes) {
  return std::make_unique<RangeWorkload<LargeSlot>>("hot large", Ranges{node_count, range_bytes});
}

std::unique_ptr<Workload> create_deadlock_workload(uint32_t nodes_per_update) {
  return std::make_unique<RangeWorkload<DeadlockSlot>>("hot deadlock",
                                                       Ranges{nodes_per_update, kWordBytes});
}

}  // namespace minitx::bench
