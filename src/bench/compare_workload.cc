// The word is at offset 0 of node 0. The other participants each count the commit: with an add,
// or with a write, which conflicts there too.
#include "base/node_ids.h"
#include "bench/hot_workloads.h"

namespace minitx::bench {
namespace {

constexpr Duration kMinBackoff = std::chrono::microseconds(100);
constexpr Duration kMaxBackoff = std::chrono::seconds(1);

struct CommitTotals {
  std::atomic<uint64_t> commit_count;
  // Equals 0 + 1 + ... + (commit_count - 1) if no two commits replaced the same value.
  std::atomic<uint64_t> replaced_value_sum;
};

struct CompareState {
  CompareOptions options;
  SharedArray<CommitTotals> totals{1};
  OutcomeTracker outcomes;
};

class CompareSlot final : public Slot {
 public:
  CompareSlot(ClientContext& context, uint32_t slot_index, CompareState& state)
      : Slot(context, slot_index), state_(state) {}

 private:
  void begin_operation() override {
    backoff_limit_ = kMinBackoff;
    execute_increment();
  }

  void execute_increment() {
    transaction_.clear();
    transaction_.compare(0, 0, encode_word(value_)).write(0, 0, encode_word(value_ + 1));
    for (NodeId node_id = 1; node_id < state_.options.nodes_per_update; ++node_id) {
      if (state_.options.conflicts_everywhere) {
        transaction_.write(node_id, 0, encode_word(value_ + 1));
      } else {
        transaction_.add(node_id, 0, encode_delta(1));
      }
    }
    execute();
  }

  void handle_result(const TransactionResult& result) override {
    if (!result.reads.empty()) {
      // The read after a backoff is not an attempt to commit.
      attempt_count_ -= result.attempt_count;
      value_ = decode_word(result.reads[0]);
      return execute_increment();
    }
    if (result.committed) {
      ++state_.totals[0].commit_count;
      state_.totals[0].replaced_value_sum += value_++;
      return finish_operation();
    }
    value_ = decode_word(result.failed_compares.at(0).actual);
    if (has_timed_out()) return finish_operation({StatusCode::kTimeout, "no attempt committed"});
    if (state_.options.policy != RetryPolicy::kImmediate) replace_session();
    if (state_.options.policy != RetryPolicy::kBackoff) return execute_increment();
    const Duration delay(context_.get_random()() % backoff_limit_.count());
    backoff_limit_ = std::min(2 * backoff_limit_, kMaxBackoff);
    context_.get_client().schedule_callback(delay, [this] {
      transaction_.clear();
      transaction_.read(0, 0, kWordBytes);
      execute();
    });
  }

  void handle_error(const Status& status) override { state_.outcomes.record_error(status); }

  CompareState& state_;
  uint64_t value_ = 0;
  Duration backoff_limit_{};
};

class CompareWorkload final : public Workload {
 public:
  explicit CompareWorkload(const CompareOptions& options) : state_{options} {}

  std::string get_name() const override { return "hot compare"; }
  std::vector<OperationKind> get_operation_kinds() const override { return {{"increment"}}; }
  std::optional<std::vector<NodeId>> get_used_node_ids() const override {
    return list_node_ids(state_.options.nodes_per_update);
  }

  Status set_up(Client& client, const BenchOptions& options) override {
    state_.outcomes.begin_run(client, options);
    return clear_nodes(client, options, state_.options.nodes_per_update, kWordBytes);
  }

  StatusOr<std::unique_ptr<Worker>> create_worker(ClientContext& context) override {
    return create_slot_worker<CompareSlot>(context, state_);
  }

  Status verify(Client& client, uint32_t killed_client_count, Counters&) override {
    const auto words = read_nodes(client, state_.options.nodes_per_update, 0, kWordBytes);
    MINITX_RETURN_IF_ERROR(words.status());
    const uint64_t value = decode_word(words->front());
    const uint64_t commit_count = state_.totals[0].commit_count;
    const bool is_atomic = std::equal(words->begin() + 1, words->end(), words->begin());
    const bool matches_commits =
        state_.outcomes.has_every_outcome(killed_client_count)
            ? value == commit_count &&
                  2 * state_.totals[0].replaced_value_sum == value * (value - 1)
            : value >= commit_count;
    if (is_atomic && (matches_commits || state_.outcomes.is_rollback_possible(client))) return {};
    return make_error(StatusCode::kCorruption,
                      "wrong final value: value={} commit_count={} all_nodes_agree={}", value,
                      commit_count, is_atomic);
  }

 private:
  CompareState state_;
};

}  // namespace

std::unique_ptr<Workload> create_compare_workload(const CompareOptions& options) {
  return std::make_unique<CompareWorkload>(options);
}

}  // namespace minitx::bench
