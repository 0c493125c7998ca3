// A victim process adds 1 to a word on three nodes, and is stopped after a given number of its
// prepare and decision messages. The waiter then exchanges the three words for zeros.
#include <csignal>

#include "base/durations.h"
#include "bench/gated_network.h"
#include "bench/hot_workloads.h"
#include "bench/process_group.h"
#include "config/cluster_file.h"
#include "coordinator/coordinator.h"
#include "runtime/tcp_network.h"

namespace minitx::bench {
namespace {

constexpr uint32_t kParticipantCount = 3;
// After the last decision no lock is left.
constexpr std::array<const char*, 2 * kParticipantCount - 1> kStepNames = {
    "after_prepare_1", "after_prepare_2", "after_prepare_3", "after_decision_1",
    "after_decision_2"};
// Lets the messages that follow the victim's first minitransaction leave before the gate counts.
constexpr Duration kSettleTime = 3ms;

// Exits successfully only if its second minitransaction, once resumed, has committed.
int run_victim(const ClusterConfig& config, const ExecuteOptions& options, size_t message_count) {
  const auto loop = EventLoop::create();
  if (!loop.ok()) return EXIT_FAILURE;
  const auto network =
      create_tcp_network(**loop, {.credentials_directory = config.credentials_directory});
  if (!network.ok()) return EXIT_FAILURE;
  GatedNetwork gate(**network);
  Coordinator coordinator(config, **loop, gate);
  const SessionId session_id = coordinator.create_session({});
  std::optional<TransactionResult> result;
  const auto start_addition = [&](int64_t delta) {
    Minitransaction transaction;
    for (NodeId node_id = 0; node_id < kParticipantCount; ++node_id) {
      transaction.add(node_id, 0, delta);
    }
    result.reset();
    coordinator.execute(session_id, transaction, options,
                        [&](TransactionResult value) { result = std::move(value); });
  };
  start_addition(0);
  (*loop)->run_until([&] { return result.has_value(); });
  (*loop)->run_until([] { return false; }, kSettleTime);
  gate.close_gate_after(message_count);
  start_addition(1);
  (*loop)->run_until([&] { return gate.is_gate_closed() || result; });
  (*loop)->flush();
  raise(SIGSTOP);
  gate.open_gate();
  (*loop)->run_until([&] { return result.has_value(); });
  coordinator.announce_disconnect();
  (*loop)->flush();
  return result->committed ? EXIT_SUCCESS : EXIT_FAILURE;
}

class Trials {
 public:
  Trials(const BenchOptions& options, ClusterConfig config, Client& client, int signal_number)
      : options_(options),
        config_(std::move(config)),
        client_(client),
        session_(client.create_session()),
        signal_number_(signal_number) {}

  StatusOr<Measurements> measure() {
    MINITX_RETURN_IF_ERROR(clear_nodes(client_, options_, kParticipantCount, kWordBytes));
    MINITX_RETURN_IF_ERROR(exchange_words().status());
    measurements_ = {
        .benchmark =
            signal_number_ == SIGKILL ? "hot killed-coordinator" : "hot stopped-coordinator",
        .ack = options_.execute_options.ack == Acknowledgment::kDurable ? "durable" : "early",
        .client_count = 1,
        .depth = 1,
        .duration_seconds = to_seconds(options_.duration)};
    const Clock::time_point start_time = Clock::now();
    for (size_t index = 0; Clock::now() < start_time + options_.duration; ++index) {
      measurements_.timeline.resize((Clock::now() - start_time) / kTimelineInterval + 1);
      MINITX_RETURN_IF_ERROR(run_trial(index % kStepNames.size()));
    }
    return measurements_;
  }

 private:
  Status run_trial(size_t step_index) {
    ProcessGroup victim;
    MINITX_RETURN_IF_ERROR(victim.start_child(
        [&] { return run_victim(config_, options_.execute_options, step_index + 1); }));
    if (!victim.wait_until_stopped(0)) {
      return {StatusCode::kUnavailable, "the coordinator process exited before its commit"};
    }
    const Clock::time_point start_time = Clock::now();
    victim.send_signal(0, signal_number_);
    const StatusOr<uint64_t> first_value = exchange_words();
    MINITX_RETURN_IF_ERROR(first_value.status());
    record_latency(step_index, Clock::now() - start_time);
    ++measurements_.counters[*first_value == 0 ? "resolved_abort_count" : "resolved_commit_count"];

    victim.send_signal(0, SIGCONT);
    std::optional<ProcessGroup::Exit> exit;
    while (!(exit = victim.reap_child())) client_.poll(100us);
    const StatusOr<uint64_t> second_value = exchange_words();
    MINITX_RETURN_IF_ERROR(second_value.status());
    // A resumed victim retries an aborted attempt, so it commits exactly once.
    const uint64_t commit_count = *first_value + *second_value;
    if (signal_number_ == SIGKILL ? commit_count > 1
                                  : commit_count != 1 || exit->wait_status != 0) {
      report_wrong_answer(fmt::format("wrong outcome: step={} commit_count={} wait_status={}",
                                      kStepNames[step_index], commit_count, exit->wait_status));
    }
    return {};
  }

  // Returns the value that the words had.
  StatusOr<uint64_t> exchange_words() {
    Minitransaction transaction;
    for (NodeId node_id = 0; node_id < kParticipantCount; ++node_id) {
      transaction.read(node_id, 0, kWordBytes).write(node_id, 0, encode_word(0));
    }
    const TransactionResult result = session_->execute(transaction, options_.execute_options);
    MINITX_RETURN_IF_ERROR(result.status);
    if (!std::equal(result.reads.begin() + 1, result.reads.end(), result.reads.begin())) {
      report_wrong_answer("partial commit: the nodes hold different values");
    }
    last_attempt_count_ = result.attempt_count;
    return decode_word(result.reads[0]);
  }

  void record_latency(size_t step_index, Duration latency) {
    TimelineInterval& interval = measurements_.timeline.back();
    for (LatencyHistogram* histogram :
         {&measurements_.operations[kStepNames[step_index]], &measurements_.updates.unaffected,
          &interval.updates.unaffected}) {
      histogram->record_latency(latency / 1us);
    }
    ++interval.finished_update_count;
    ++measurements_.update_counts_by_node_count[kParticipantCount - 1];
    measurements_.attempt_count += last_attempt_count_;
    measurements_.min_slot_update_count = ++measurements_.max_slot_update_count;
  }

  void report_wrong_answer(const std::string& message) {
    fmt::print(stderr, "wrong answer: {}\n", message);
    ++measurements_.wrong_answer_count;
  }

  const BenchOptions& options_;
  const ClusterConfig config_;
  Client& client_;
  const std::unique_ptr<Session> session_;
  const int signal_number_;
  uint32_t last_attempt_count_ = 0;
  Measurements measurements_;
};

}  // namespace

StatusOr<Measurements> run_dead_coordinator_benchmark(const BenchOptions& options,
                                                      int signal_number) {
  auto config = load_cluster_config(options.cluster_file);
  MINITX_RETURN_IF_ERROR(config.status());
  const auto client = Client::connect(options.cluster_file, {.use_background_thread = false});
  MINITX_RETURN_IF_ERROR(client.status());
  return Trials(options, *std::move(config), **client, signal_number).measure();
}

}  // namespace minitx::bench
