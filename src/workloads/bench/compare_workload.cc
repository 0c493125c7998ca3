// The word is at offset 0 of node 0. The other participants each count the commit: with an add,
// or with a write, which conflicts there too, and may follow a compare of its own.
#include "base/node_ids.h"
#include "bench/hot_workloads.h"

namespace minitx::bench {
namespace {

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

class CompareSlot final : public CompareLoopSlot {
 public:
  CompareSlot(ClientContext& context, uint32_t slot_index, CompareState& state)
      : CompareLoopSlot(context, slot_index,
                        state.options.compares_everywhere ? state.options.nodes_per_update : 1,
                        state.options.policy),
        state_(state) {}

 private:
  void add_update_items() override {
    const CompareOptions& options = state_.options;
    for (NodeId node_id = 0; node_id < options.nodes_per_update; ++node_id) {
      if (node_id == 0 || options.conflicts_everywhere || options.compares_everywhere) {
        transaction_.write(node_id, 0, encode_word(values_[0] + 1));
      } else {
        transaction_.add(node_id, 0, encode_delta(1));
      }
    }
  }

  void handle_commit(const TransactionResult& /*result*/) override {
    ++state_.totals[0].commit_count;
    state_.totals[0].replaced_value_sum += values_[0];
    for (uint64_t& value : values_) ++value;
  }

  void handle_error(const Status& status) override { state_.outcomes.record_error(status); }

  CompareState& state_;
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
