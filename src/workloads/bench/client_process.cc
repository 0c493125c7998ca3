#include "bench/client_process.h"

#include <algorithm>
#include <deque>
#include <limits>
#include <numeric>
#include <thread>

#include "base/errors.h"
#include "base/node_ids.h"

namespace minitx::bench {
namespace {

using namespace std::chrono_literals;
using std::chrono::duration_cast;
using std::chrono::microseconds;

// Thousands of clients connect at once, and with TLS each connection costs a handshake.
constexpr Duration kConnectTimeout = 60s;
constexpr size_t kMaxConcurrentConnectionCount = 16;
constexpr Duration kStartPollInterval = 100ms;
constexpr Duration kExitDelay = 300ms;

class LoadGenerator final : public ClientContext {
 public:
  LoadGenerator(Workload& workload, const BenchOptions& options, ClientChannel& channel,
                uint32_t local_index)
      : workload_(workload),
        options_(options),
        channel_(channel),
        state_(channel.get_client_state(local_index)),
        local_index_(local_index),
        random_(options.seed + get_client_index()),
        slot_start_times_(options.depth),
        free_slots_(options.depth) {
    std::iota(free_slots_.rbegin(), free_slots_.rend(), 0);
    const std::vector<OperationKind> kinds = workload.get_operation_kinds();
    const auto update =
        std::find_if(kinds.begin(), kinds.end(), [](const auto& kind) { return kind.is_update; });
    abandoned_kind_index_ = update == kinds.end() ? 0 : update - kinds.begin();
  }

  Status run() {
    const std::optional<Duration> cold_start_window = workload_.get_cold_start_window();
    MINITX_RETURN_IF_ERROR(cold_start_window ? start_cold(*cold_start_window) : start_warm());
    Status status = generate_load();
    // A final check, or the close of thousands of connections, would delay the last operations of
    // the other clients.
    wait_until(end_time_ + kExitDelay);
    if (status.ok()) status = worker_->finish();
    worker_.reset();
    while (!flush_overflow_samples()) client_->poll(1ms);
    return status;
  }

  const BenchOptions& get_options() const override { return options_; }
  Client& get_client() override { return *client_; }
  uint32_t get_client_index() const override { return options_.first_client_index + local_index_; }
  RandomEngine& get_random() override { return random_; }
  Clock::time_point get_start_time(uint32_t slot_index) const override {
    return slot_start_times_[slot_index];
  }
  Clock::time_point get_fault_time() const override {
    return measurement_start_time_ + options_.duration / 2;
  }

  void finish_operation(uint32_t slot_index, const OperationResult& result) override {
    if (!result.status.ok()) {
      channel_.print_message(MessageKind::kFailedOperation, get_client_index(),
                             "operation failed: " + result.status.message());
    }
    record_sample(slot_start_times_[slot_index], slot_index, result);
    free_slots_.push_back(slot_index);
    start_due_operations();
  }

  void report_wrong_answer(const std::string& message) override {
    ++channel_.get_run_state().wrong_answer_count;
    channel_.print_message(MessageKind::kWrongAnswer, get_client_index(),
                           "wrong answer: " + message);
  }

  void add_to_counter(uint32_t counter_index, uint64_t count) override {
    state_.counters.at(counter_index) += count;
  }

 private:
  bool is_open_loop() const { return options_.rate > 0; }

  Status start_warm() {
    MINITX_RETURN_IF_ERROR(connect_client());
    open_connections();
    MINITX_ASSIGN_OR_RETURN(worker_, workload_.create_worker(*this));
    next_arrival_time_ = receive_start_time();
    wait_until(next_arrival_time_);
    advance_arrival_time();
    return {};
  }

  Status start_cold(Duration window) {
    receive_start_time();
    const Duration delay(random_() % std::min(window, options_.duration).count());
    next_arrival_time_ = measurement_start_time_ + delay;
    wait_until(next_arrival_time_);
    MINITX_RETURN_IF_ERROR(connect_client());
    MINITX_ASSIGN_OR_RETURN(worker_, workload_.create_worker(*this));
    start_next_operation();
    return {};
  }

  Status connect_client() {
    MINITX_ASSIGN_OR_RETURN(
        client_, Client::connect(options_.cluster_file, {.connect_timeout = kConnectTimeout,
                                                         .use_background_thread = false}));
    return {};
  }

  // A node that is down fails its read; the run then shows the effect.
  void open_connections() {
    std::vector<NodeId> node_ids =
        workload_.get_used_node_ids().value_or(list_node_ids(client_->get_node_count()));
    std::shuffle(node_ids.begin(), node_ids.end(), random_);
    const std::unique_ptr<Session> session = client_->create_session();
    size_t pending_count = 0;
    while (!node_ids.empty() || pending_count > 0) {
      for (; !node_ids.empty() && pending_count < kMaxConcurrentConnectionCount; ++pending_count) {
        session->execute_async(Minitransaction().read(node_ids.back(), 0, 1),
                               options_.execute_options,
                               [&](const TransactionResult&) { --pending_count; });
        node_ids.pop_back();
      }
      client_->poll(1s);
    }
  }

  void wait_until(Clock::time_point time) {
    if (client_ == nullptr) return std::this_thread::sleep_until(time);
    while (Clock::now() < time) client_->poll(time - Clock::now());
  }

  // Tells the parent that this client is ready. Returns the start of the warm-up.
  Clock::time_point receive_start_time() {
    state_.phase = ClientPhase::kRunning;
    const std::atomic<Clock::rep>& start_ticks = channel_.get_run_state().start_ticks;
    while (start_ticks == 0) wait_until(Clock::now() + kStartPollInterval);
    const Clock::time_point start_time{Clock::duration(start_ticks)};
    measurement_start_time_ = start_time + options_.warm_up;
    end_time_ = measurement_start_time_ + options_.duration;
    return start_time;
  }

  Status generate_load() {
    const Clock::time_point drain_deadline = end_time_ + get_drain_timeout(options_);
    while (Clock::now() < drain_deadline) {
      start_due_operations();
      const bool has_arrivals = next_arrival_time_ < end_time_;
      if (!has_arrivals && free_slots_.size() == options_.depth) return {};
      const bool can_start = has_arrivals && !free_slots_.empty();
      client_->poll((can_start ? next_arrival_time_ : drain_deadline) - Clock::now());
    }
    return record_abandoned_operations();
  }

  // The arrivals that have no slot yet are the unconsumed part of the random process, so the queue
  // of an overloaded client takes no memory.
  void start_due_operations() {
    if (is_starting_) return;
    is_starting_ = true;
    // The bound returns control to the event loop when operations finish without any I/O.
    for (uint32_t count = 0; count < options_.depth && !free_slots_.empty(); ++count) {
      const Clock::time_point now = Clock::now();
      if (!is_open_loop()) next_arrival_time_ = now;
      if (next_arrival_time_ > now || next_arrival_time_ >= end_time_) break;
      // An overloaded client leaves the operations in flight their whole timeout.
      if (now >= end_time_ + options_.execute_options.timeout) {
        record_unstarted_arrivals();
        break;
      }
      start_next_operation();
    }
    is_starting_ = false;
  }

  void start_next_operation() {
    const uint32_t slot_index = free_slots_.back();
    free_slots_.pop_back();
    slot_start_times_[slot_index] = next_arrival_time_;
    advance_arrival_time();
    worker_->start_operation(slot_index);
  }

  void advance_arrival_time() {
    if (!is_open_loop()) return;
    std::exponential_distribution<double> gap_seconds(
        options_.rate * workload_.get_operations_per_update() / options_.total_client_count);
    const std::chrono::duration<double> gap(gap_seconds(random_));
    const Duration remaining_time = end_time_ - next_arrival_time_;
    next_arrival_time_ += gap < remaining_time ? duration_cast<Duration>(gap) : remaining_time;
  }

  void record_failure(Clock::time_point start_time) {
    record_sample(start_time, 0,
                  {.kind_index = abandoned_kind_index_, .status = {StatusCode::kTimeout, ""}});
  }

  void record_unstarted_arrivals() {
    for (; is_open_loop() && next_arrival_time_ < end_time_; advance_arrival_time()) {
      record_failure(next_arrival_time_);
    }
  }

  Status record_abandoned_operations() {
    record_unstarted_arrivals();
    for (uint32_t slot_index = 0; slot_index < options_.depth; ++slot_index) {
      if (std::count(free_slots_.begin(), free_slots_.end(), slot_index) == 0) {
        record_failure(slot_start_times_[slot_index]);
      }
    }
    return make_error(StatusCode::kTimeout, "operations did not finish: operation_count={}",
                      options_.depth - free_slots_.size());
  }

  void record_sample(Clock::time_point start_time, uint32_t slot_index,
                     const OperationResult& result) {
    const auto& node_ids = result.node_ids;
    const Sample sample{
        .start_us = std::chrono::floor<microseconds>(start_time - measurement_start_time_).count(),
        .latency_us = static_cast<uint32_t>(
            std::min<int64_t>(std::chrono::ceil<microseconds>(Clock::now() - start_time).count(),
                              std::numeric_limits<uint32_t>::max())),
        .attempt_count = result.attempt_count,
        .slot_index = slot_index,
        .node_count = static_cast<uint16_t>(node_ids.size()),
        .kind_index = static_cast<uint8_t>(result.kind_index),
        .failed = !result.status.ok(),
        .touched_watched_node =
            options_.watched_node_id &&
            std::count(node_ids.begin(), node_ids.end(), *options_.watched_node_id) > 0};
    if (!flush_overflow_samples() || !channel_.append_sample(local_index_, sample)) {
      overflow_samples_.push_back(sample);
    }
  }

  // Returns false if samples are left.
  bool flush_overflow_samples() {
    while (!overflow_samples_.empty() &&
           channel_.append_sample(local_index_, overflow_samples_.front())) {
      overflow_samples_.pop_front();
    }
    return overflow_samples_.empty();
  }

  Workload& workload_;
  const BenchOptions& options_;
  ClientChannel& channel_;
  ClientState& state_;
  const uint32_t local_index_;
  std::unique_ptr<Client> client_;
  RandomEngine random_;
  std::unique_ptr<Worker> worker_;

  Clock::time_point measurement_start_time_;
  Clock::time_point end_time_;
  Clock::time_point next_arrival_time_;
  std::vector<Clock::time_point> slot_start_times_;
  std::vector<uint32_t> free_slots_;
  bool is_starting_ = false;
  // The kind under which an operation that never started or never finished is counted.
  uint32_t abandoned_kind_index_;
  // Samples that did not fit in the ring buffer because the parent was descheduled.
  std::deque<Sample> overflow_samples_;
};

}  // namespace

Status run_client_process(Workload& workload, const BenchOptions& options, ClientChannel& channel,
                          uint32_t local_index) {
  return LoadGenerator(workload, options, channel, local_index).run();
}

Duration get_drain_timeout(const BenchOptions& options) {
  // Queued arrivals may start for one timeout; an operation then may need its own timeout, and
  // another to learn its outcome.
  return 3 * options.execute_options.timeout + 1s;
}

}  // namespace minitx::bench
