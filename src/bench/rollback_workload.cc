// An update reads and writes one word on each participant, which creates its dependencies, and adds
// 1 to each participant's counter. At the end a counter must equal the acknowledged updates of its
// node minus those that rollback notices named.
#include <algorithm>
#include <bit>
#include <deque>
#include <future>
#include <thread>

#include "bench/hot_workloads.h"
#include "bench/zipf.h"

namespace minitx::bench {
namespace {

using namespace std::chrono_literals;

constexpr uint64_t kCounterOffset = 0;
constexpr Duration kPromisedRollbackDepth = 200ms;
constexpr Duration kTickInterval = 10ms;
// More than a client can be acknowledged between a crash and its notice.
constexpr size_t kMaxHistoryLength = size_t{1} << 16;

// What was acknowledged in one tick of the clock, for the ticks before the crash.
struct Tick {
  std::atomic<uint64_t> update_count;
  std::array<std::atomic<uint64_t>, kMaxNodeCount / 64> peer_words;  // Of the watched node.
};

struct NodeTotals {
  std::atomic<uint64_t> surviving_count;
  std::atomic<bool> has_undone_update;
};

struct CrashTotals {
  std::atomic<Clock::time_point> crash_time;  // The clock's epoch until the crash.
  std::atomic<uint64_t> undone_count;
  std::atomic<Clock::time_point> oldest_undone_time;
};

struct RollbackState {
  bool has_crashed() const { return totals[0].crash_time.load() != Clock::time_point(); }
  Tick& get_tick(Clock::time_point time) { return (*ticks)[(time - origin) / kTickInterval]; }

  RollbackOptions options;
  uint32_t node_count = 0;
  NodeId watched_node_id = 0;
  Clock::time_point origin = Clock::now();
  std::optional<SharedArray<Tick>> ticks;
  SharedArray<NodeTotals> nodes{kMaxNodeCount};
  SharedArray<CrashTotals> totals{1};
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
    Clock::time_point acknowledgment_time;
    absl::InlinedVector<uint16_t, 8> node_ids;
  };

  void begin_operation() override {
    RandomEngine& random = context_.get_random();
    update_.node_ids.clear();
    while (update_.node_ids.size() < state_.options.nodes_per_update) {
      const NodeId node_id = random() % state_.node_count;
      if (has_node(node_id)) continue;
      update_.node_ids.push_back(node_id);
      const uint64_t offset = (1 + range_distribution_.generate_rank(random)) * kWordBytes;
      transaction_.read(node_id, offset, kWordBytes).write(node_id, offset, encode_word(random()));
      transaction_.add(node_id, kCounterOffset, 1);
    }
    execute();
  }

  void handle_result(const TransactionResult& result) override {
    update_.transaction_id = result.transaction_id;
    update_.acknowledgment_time = Clock::now();
    for (const NodeId node_id : update_.node_ids) ++state_.nodes[node_id].surviving_count;
    if (!state_.has_crashed()) record_tick();
    if (!result.durable) history_.push_back(update_);
    if (history_.size() > kMaxHistoryLength) history_.pop_front();
    finish_operation();
  }

  void record_tick() {
    Tick& tick = state_.get_tick(update_.acknowledgment_time);
    ++tick.update_count;
    if (!has_node(state_.watched_node_id)) return;
    for (const NodeId node_id : update_.node_ids) {
      if (node_id != state_.watched_node_id) tick.peer_words[node_id / 64] |= 1ULL << node_id % 64;
    }
  }

  void handle_error(const Status& status) override { state_.outcomes.record_error(status); }

  void handle_rollback(const RollbackNotice& notice) override {
    for (const TransactionId transaction_id : notice.transaction_ids) {
      const auto update = std::find_if(history_.begin(), history_.end(), [&](const Update& other) {
        return other.transaction_id == transaction_id;
      });
      if (update == history_.end() || !state_.has_crashed()) {
        context_.report_wrong_answer(
            fmt::format("rollback without an early acknowledgment or a crash: transaction_id={}",
                        transaction_id));
      } else {
        record_undo(*update);
        history_.erase(update);
      }
    }
  }

  void record_undo(const Update& update) {
    CrashTotals& totals = state_.totals[0];
    ++totals.undone_count;
    for (const NodeId node_id : update.node_ids) {
      --state_.nodes[node_id].surviving_count;
      state_.nodes[node_id].has_undone_update = true;
    }
    Clock::time_point oldest_time = totals.oldest_undone_time;
    while (
        update.acknowledgment_time < oldest_time &&
        !totals.oldest_undone_time.compare_exchange_weak(oldest_time, update.acknowledgment_time)) {
    }
  }

  bool has_node(NodeId node_id) const {
    return std::count(update_.node_ids.begin(), update_.node_ids.end(), node_id) > 0;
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
    state_.node_count = std::max(client.get_node_count(), state_.options.nodes_per_update);
    state_.watched_node_id = options.watched_node_id.value_or(0);
    state_.outcomes.begin_run(client, options);
    // Untouched ticks take no memory; the hour covers connecting.
    state_.ticks.emplace((options.warm_up + options.duration + 1h) / kTickInterval);
    MINITX_RETURN_IF_ERROR(check_cluster_size(client, state_.node_count,
                                              (1 + state_.options.range_count) * kWordBytes));
    return clear_nodes(client, options, state_.node_count, kWordBytes);
  }

  StatusOr<std::unique_ptr<Worker>> create_worker(ClientContext& context) override {
    return create_slot_worker<RollbackSlot>(context, state_);
  }

  void inject_fault() override {
    const Clock::time_point now = Clock::now();
    state_.totals[0].oldest_undone_time = now;
    state_.totals[0].crash_time = now;
    state_.options.kill_node();
    // The kill happened at or before this time, so ages are not underestimated.
    state_.totals[0].crash_time = Clock::now();
    restart_status_ = std::async(std::launch::async, [this] {
      std::this_thread::sleep_for(state_.options.downtime);
      return state_.options.restart_node();
    });
  }

  Status verify(Client& client, uint32_t killed_client_count, Counters& counters) override {
    MINITX_RETURN_IF_ERROR(restart_status_.get());
    const CrashTotals& totals = state_.totals[0];
    const Duration max_age =
        totals.undone_count == 0 ? 0s : totals.crash_time.load() - totals.oldest_undone_time.load();
    counters["max_undone_age_us"] = max_age / 1us;
    add_counters(counters);
    if (max_age > kPromisedRollbackDepth) {
      return make_error(StatusCode::kCorruption, "rollback too deep: age_ms={} limit_ms={}",
                        max_age / 1ms, kPromisedRollbackDepth / 1ms);
    }
    return check_node_counters(client, state_.outcomes.has_every_outcome(killed_client_count));
  }

 private:
  void add_counters(Counters& counters) {
    counters["undone_update_count"] = state_.totals[0].undone_count;
    counters["undone_node_count"] =
        std::count_if(state_.nodes.begin(), state_.nodes.end(),
                      [](const NodeTotals& node) { return node.has_undone_update.load(); });
    constexpr int kTickCount = kPromisedRollbackDepth / kTickInterval;
    uint64_t peer_count = 0;
    for (int index = 1; index <= kTickCount; ++index) {
      const Tick& tick =
          state_.get_tick(state_.totals[0].crash_time.load() - index * kTickInterval);
      counters["last_200_ms_update_count"] += tick.update_count;
      for (const uint64_t word : tick.peer_words) peer_count += std::popcount(word);
    }
    counters["peers_per_10_ms"] = peer_count / kTickCount;
  }

  Status check_node_counters(Client& client, bool has_every_outcome) {
    const auto counters = read_nodes(client, state_.node_count, kCounterOffset, kWordBytes);
    MINITX_RETURN_IF_ERROR(counters.status());
    uint64_t sum = 0;
    for (NodeId node_id = 0; node_id < state_.node_count; ++node_id) {
      const uint64_t count = decode_word((*counters)[node_id]);
      sum += count;
      if (has_every_outcome && count != state_.nodes[node_id].surviving_count) {
        return make_error(StatusCode::kCorruption,
                          "wrong counter: node_id={} count={} expected_count={}", node_id, count,
                          state_.nodes[node_id].surviving_count.load());
      }
    }
    if (sum % state_.options.nodes_per_update == 0) return {};
    return make_error(StatusCode::kCorruption, "partial update: sum={} nodes_per_update={}", sum,
                      state_.options.nodes_per_update);
  }

  RollbackState state_;
  std::future<Status> restart_status_;
};

}  // namespace

std::unique_ptr<Workload> create_rollback_workload(RollbackOptions options) {
  return std::make_unique<RollbackWorkload>(std::move(options));
}

}  // namespace minitx::bench
