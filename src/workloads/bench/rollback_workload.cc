// An update reads and writes one word on each participant, which creates its dependencies, and adds
// 1 to each participant's counter. At the end a counter must equal the acknowledged updates of its
// node minus those that rollback notices named.
#include <absl/algorithm/container.h>

#include <deque>
#include <future>
#include <thread>

#include "bench/hot_workloads.h"
#include "bench/zipf.h"

namespace minitx::bench {
namespace {

using namespace std::chrono_literals;

constexpr uint64_t kCounterOffset = 0;
// More than a client can be acknowledged between a crash and its notice.
constexpr size_t kMaxHistoryLength = size_t{1} << 16;
// The trace starts this long before the crash, and ends this long after the restart begins.
constexpr Duration kTraceMargin = 1s;
constexpr size_t kMaxTracedWordCount = size_t{1} << 26;

// A TracedUpdate in shared memory. Its words start at its index times nodes_per_update.
struct TraceEntry {
  uint32_t session_index;
  UpdateOutcome outcome;
  Clock::time_point start_time;
  Clock::time_point end_time;
  std::atomic<bool> is_complete;  // False if the client was killed while it wrote the entry.
};

struct RollbackState {
  const RollbackOptions options;
  uint32_t node_count = 0;
  SharedArray<std::atomic<uint64_t>> surviving_counts{kMaxNodeCount};
  SharedArray<std::atomic<uint64_t>> entry_count{1};
  SharedArray<TraceEntry> entries{kMaxTracedWordCount / options.nodes_per_update};
  SharedArray<WordId> word_ids{kMaxTracedWordCount};
  OutcomeTracker outcomes;
};

class RollbackSlot final : public Slot {
 public:
  RollbackSlot(ClientContext& context, uint32_t slot_index, RollbackState& state)
      : Slot(context, slot_index),
        state_(state),
        range_distribution_(state.options.range_count, state.options.zipf_exponent) {}

 private:
  struct Update {
    TransactionId transaction_id;
    Clock::time_point start_time;
    Clock::time_point end_time;
    absl::InlinedVector<WordId, 8> word_ids;
    TraceEntry* entry;
  };

  void begin_operation() override {
    RandomEngine& random = context_.get_random();
    update_.start_time = get_start_time();
    update_.word_ids.clear();
    update_.entry = nullptr;
    while (update_.word_ids.size() < state_.options.nodes_per_update) {
      const NodeId node_id = random() % state_.node_count;
      if (absl::c_any_of(update_.word_ids, [&](WordId id) { return get_node_id(id) == node_id; })) {
        continue;
      }
      const uint64_t word_index = 1 + range_distribution_.generate_rank(random);
      update_.word_ids.push_back(make_word_id(node_id, word_index));
      const uint64_t offset = word_index * kWordBytes;
      transaction_.read(node_id, offset, kWordBytes)
          .write(node_id, offset, encode_word(make_random_value(random())));
      transaction_.add(node_id, kCounterOffset, encode_delta(1));
    }
    execute();
  }

  void handle_result(const TransactionResult& result) override {
    update_.transaction_id = result.transaction_id;
    end_update(UpdateOutcome::kSurvived);
    for (const WordId id : update_.word_ids) ++state_.surviving_counts[get_node_id(id)];
    if (result.durable) history_.clear();
    if (!result.durable) history_.push_back(update_);
    if (history_.size() > kMaxHistoryLength) history_.pop_front();
    finish_operation();
  }

  void handle_error(const Status& status) override {
    end_update(UpdateOutcome::kFailed);
    state_.outcomes.record_error(status);
  }

  void handle_rollback(const RollbackNotice& notice) override {
    for (const TransactionId transaction_id : notice.transaction_ids) {
      const auto update = absl::c_find_if(
          history_, [&](const Update& other) { return other.transaction_id == transaction_id; });
      if (update == history_.end() || Clock::now() < context_.get_fault_time()) {
        context_.report_wrong_answer(
            fmt::format("rollback without an early acknowledgment or a crash: transaction_id={}",
                        transaction_id));
        continue;
      }
      for (const WordId id : update->word_ids) --state_.surviving_counts[get_node_id(id)];
      trace_update(*update, UpdateOutcome::kUndone);
      history_.erase(update);
    }
  }

  void end_update(UpdateOutcome outcome) {
    update_.end_time = Clock::now();
    const Clock::time_point fault_time = context_.get_fault_time();
    if (update_.end_time >= fault_time - kTraceMargin &&
        update_.start_time < fault_time + state_.options.downtime + kTraceMargin) {
      trace_update(update_, outcome);
    }
  }

  void trace_update(Update& update, UpdateOutcome outcome) {
    if (update.entry == nullptr) {
      const uint64_t index = state_.entry_count[0]++;
      if (index >= state_.entries.size()) return;
      absl::c_copy(update.word_ids, &state_.word_ids[index * update.word_ids.size()]);
      update.entry = &state_.entries[index];
      update.entry->session_index = get_global_index();
      update.entry->start_time = update.start_time;
      update.entry->end_time = update.end_time;
    }
    update.entry->outcome = outcome;
    update.entry->is_complete = true;
  }

  RollbackState& state_;
  const ZipfDistribution range_distribution_;
  Update update_{};
  std::deque<Update> history_;
};

class RollbackWorkload final : public Workload {
 public:
  explicit RollbackWorkload(RollbackOptions options) : state_{std::move(options)} {}

  std::string get_name() const override { return "hot rollback"; }
  std::vector<OperationKind> get_operation_kinds() const override { return {{"update"}}; }

  Status set_up(Client& client, const BenchOptions& options) override {
    options_ = &options;
    state_.node_count = std::max(client.get_node_count(), state_.options.nodes_per_update);
    state_.outcomes.begin_run(client, options);
    MINITX_RETURN_IF_ERROR(check_footprint(client, options, state_.node_count,
                                           (1 + state_.options.range_count) * kWordBytes));
    return clear_nodes(client, options, state_.node_count, kWordBytes);
  }

  StatusOr<std::unique_ptr<Worker>> create_worker(ClientContext& context) override {
    return create_slot_worker<RollbackSlot>(context, state_);
  }

  void inject_fault() override {
    if (options_->first_client_index != 0) return;
    fault_status_ = std::async(std::launch::async, [this] {
      MINITX_RETURN_IF_ERROR(state_.options.crash_node());
      // The crash happened at or before this time, so ages are not underestimated.
      trace_.crash_us = to_unix_us(Clock::now());
      std::this_thread::sleep_for(state_.options.downtime);
      trace_.restart_us = to_unix_us(Clock::now());
      return state_.options.restart_node();
    });
  }

  Status verify(Client& client, uint32_t killed_client_count, Counters& counters) override {
    if (fault_status_.valid()) MINITX_RETURN_IF_ERROR(fault_status_.get());
    trace_.crashed_node_id = options_->watched_node_id.value_or(0);
    trace_.total_client_count = options_->total_client_count;
    if (state_.outcomes.has_local_outcomes(killed_client_count)) {
      trace_.accounted_client_count = options_->client_count;
    }
    MINITX_RETURN_IF_ERROR(collect_updates());
    MINITX_RETURN_IF_ERROR(collect_node_counts(client));
    return analyze_rollback_trace(trace_, counters);
  }

  void add_measurements(Measurements& measurements) override {
    measurements.rollback = std::move(trace_);
  }

 private:
  int64_t to_unix_us(Clock::time_point time) const { return (time - unix_epoch_) / 1us; }

  Status collect_updates() {
    const uint64_t entry_count = state_.entry_count[0];
    if (entry_count > state_.entries.size()) {
      return make_error(StatusCode::kResourceExhausted,
                        "too many updates around the downtime: update_count={} limit={}",
                        entry_count, state_.entries.size());
    }
    const size_t width = state_.options.nodes_per_update;
    for (size_t index = 0; index < entry_count; ++index) {
      const TraceEntry& entry = state_.entries[index];
      if (!entry.is_complete) continue;
      const std::span<const WordId> word_ids = state_.word_ids.subspan(index * width, width);
      trace_.updates.push_back({entry.session_index,
                                to_unix_us(entry.start_time),
                                to_unix_us(entry.end_time),
                                entry.outcome,
                                {word_ids.begin(), word_ids.end()}});
    }
    return {};
  }

  Status collect_node_counts(Client& client) {
    MINITX_ASSIGN_OR_RETURN(const std::vector<Bytes> words,
                            read_nodes(client, state_.node_count, kCounterOffset, kWordBytes));
    for (NodeId node_id = 0; node_id < state_.node_count; ++node_id) {
      trace_.stored_counts.push_back(decode_word(words[node_id]));
      trace_.surviving_counts.push_back(state_.surviving_counts[node_id]);
    }
    const uint64_t sum = absl::c_accumulate(trace_.stored_counts, uint64_t{0});
    if (sum % state_.options.nodes_per_update == 0) return {};
    return make_error(StatusCode::kCorruption, "partial update: sum={} nodes_per_update={}", sum,
                      state_.options.nodes_per_update);
  }

  RollbackState state_;
  const BenchOptions* options_ = nullptr;
  const Clock::time_point unix_epoch_ =
      Clock::now() - std::chrono::system_clock::now().time_since_epoch();
  RollbackTrace trace_;
  std::future<Status> fault_status_;
};

}  // namespace

std::unique_ptr<Workload> create_rollback_workload(RollbackOptions options) {
  return std::make_unique<RollbackWorkload>(std::move(options));
}

}  // namespace minitx::bench
