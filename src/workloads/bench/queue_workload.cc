// A bounded queue. Its tail is the word at offset 0 of node 0, its head that of node 1, and its
// ring of entries follows the first word of node 2, or of node 0 in a cluster of two nodes. The
// entry at position p has the value p + 1.
#include "base/node_ids.h"
#include "bench/hot_workloads.h"

namespace minitx::bench {
namespace {

constexpr NodeId kTailNodeId = 0;
constexpr NodeId kHeadNodeId = 1;
constexpr uint32_t kIndexCount = 2;
constexpr uint64_t kCapacity = 64;
constexpr uint64_t kUsedBytes = (1 + kCapacity) * kWordBytes;
enum OperationIndex : uint32_t { kPush, kPop };

struct QueueState {
  RetryPolicy policy;
  NodeId ring_node_id = 2;
  SharedArray<std::atomic<uint64_t>> commit_counts{kIndexCount};  // By OperationIndex.
  OutcomeTracker outcomes;
};

class QueueSlot final : public CompareLoopSlot {
 public:
  QueueSlot(ClientContext& context, uint32_t slot_index, QueueState& state)
      : CompareLoopSlot(context, slot_index, kIndexCount, state.policy), state_(state) {}

 private:
  NodeId get_advanced_node_id() const { return kind_index_ == kPush ? kTailNodeId : kHeadNodeId; }

  // Both operations depend on both indexes: a push needs a free entry, and a pop a used one.
  void add_update_items() override {
    const uint64_t length = values_[kTailNodeId] - values_[kHeadNodeId];
    const bool is_push = length == 0 || (length < kCapacity && context_.get_random()() % 2 == 0);
    kind_index_ = is_push ? kPush : kPop;
    const uint64_t position = values_[get_advanced_node_id()];
    const uint64_t entry_offset = (1 + position % kCapacity) * kWordBytes;
    transaction_.write(get_advanced_node_id(), 0, encode_word(position + 1));
    if (is_push) {
      transaction_.write(state_.ring_node_id, entry_offset, encode_word(position + 1));
    } else {
      transaction_.read(state_.ring_node_id, entry_offset, kWordBytes);
    }
  }

  void handle_commit(const TransactionResult& result) override {
    ++state_.commit_counts[kind_index_];
    const uint64_t expected_value = ++values_[get_advanced_node_id()];
    if (kind_index_ == kPop && decode_word(result.reads[0]) != expected_value) {
      context_.report_wrong_answer(fmt::format("wrong queue entry: value={} expected_value={}",
                                               decode_word(result.reads[0]), expected_value));
    }
  }

  void handle_error(const Status& status) override { state_.outcomes.record_error(status); }

  QueueState& state_;
};

class QueueWorkload final : public Workload {
 public:
  explicit QueueWorkload(RetryPolicy policy) : state_{policy} {}

  std::string get_name() const override { return "hot queue"; }
  std::vector<OperationKind> get_operation_kinds() const override { return {{"push"}, {"pop"}}; }
  std::optional<std::vector<NodeId>> get_used_node_ids() const override {
    return list_node_ids(get_used_node_count());
  }

  Status set_up(Client& client, const BenchOptions& options) override {
    if (client.get_node_count() <= state_.ring_node_id) state_.ring_node_id = 0;
    state_.outcomes.begin_run(client, options);
    return clear_nodes(client, options, get_used_node_count(), kUsedBytes);
  }

  StatusOr<std::unique_ptr<Worker>> create_worker(ClientContext& context) override {
    return create_slot_worker<QueueSlot>(context, state_);
  }

  Status verify(Client& client, uint32_t killed_client_count, Counters&) override {
    const auto words = read_nodes(client, kIndexCount, 0, kWordBytes);
    MINITX_RETURN_IF_ERROR(words.status());
    const uint64_t tail = decode_word((*words)[kTailNodeId]);
    const uint64_t head = decode_word((*words)[kHeadNodeId]);
    const uint64_t push_count = state_.commit_counts[kPush];
    const uint64_t pop_count = state_.commit_counts[kPop];
    const bool matches_commits = state_.outcomes.has_every_outcome(killed_client_count)
                                     ? tail == push_count && head == pop_count
                                     : tail >= push_count && head >= pop_count;
    if (tail - head <= kCapacity &&
        (matches_commits || state_.outcomes.is_rollback_possible(client))) {
      return {};
    }
    return make_error(StatusCode::kCorruption,
                      "wrong final queue: tail={} head={} push_count={} pop_count={}", tail, head,
                      push_count, pop_count);
  }

 private:
  uint32_t get_used_node_count() const { return std::max(kIndexCount, state_.ring_node_id + 1); }

  QueueState state_;
};

}  // namespace

std::unique_ptr<Workload> create_queue_workload(RetryPolicy policy) {
  return std::make_unique<QueueWorkload>(policy);
}

}  // namespace minitx::bench
