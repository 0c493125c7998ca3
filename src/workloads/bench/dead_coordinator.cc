// A victim process adds 1 to a word on three nodes, and gets a fault after a given number of its
// prepare and decision messages. The waiter then exchanges the three words for zeros.
#include <sys/wait.h>

#include <csignal>

#include "bench/gated_network.h"
#include "bench/hot_workloads.h"
#include "bench/network_cut.h"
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
// By CoordinatorFault.
constexpr std::array<const char*, 3> kBenchmarkNames = {
    "hot killed-coordinator", "hot stopped-coordinator", "hot cut-coordinator"};
// Lets the messages that follow the victim's first minitransaction leave before the gate counts.
constexpr Duration kSettleTime = 3ms;
constexpr Duration kHealPollInterval = 1ms;

// The victim's exit codes besides EXIT_FAILURE: the outcome that its library reported.
constexpr int kCommitExitCode = 0;
constexpr int kAbortExitCode = 2;

// Shared with the victim process.
struct TrialState {
  std::atomic<bool> is_healed;
  std::atomic<bool> had_unknown_outcome;
};

class Victim {
 public:
  Victim(const ClusterConfig& config, EventLoop& loop, Network& network, TrialState& state)
      : loop_(loop), gate_(network), coordinator_(config, loop, gate_), state_(state) {}

  // Stops itself after `message_count` messages of an update with `timeout`. Returns an exit code.
  int run(const ExecuteOptions& options, Duration timeout, size_t message_count) {
    start_addition(0, options);
    await_result();
    loop_.run_until([] { return false; }, kSettleTime);
    gate_.close_gate_after(message_count);
    start_addition(1, {.ack = options.ack, .timeout = timeout});
    loop_.run_until([&] { return gate_.is_gate_closed() || result_; });
    loop_.flush();
    raise(SIGSTOP);
    gate_.open_gate();
    await_result();
    while (!state_.is_healed) loop_.run_until([] { return false; }, kHealPollInterval);
    if (result_->status.code() == StatusCode::kOutcomeUnknown) {
      state_.had_unknown_outcome = true;
      coordinator_.get_outcome(session_id_, std::exchange(result_, {})->transaction_id,
                               options.timeout, create_callback());
      await_result();
    }
    coordinator_.announce_disconnect();
    loop_.flush();
    if (result_->committed) return kCommitExitCode;
    return result_->status.code() == StatusCode::kAborted ? kAbortExitCode : EXIT_FAILURE;
  }

 private:
  ResultCallback create_callback() {
    return [this](TransactionResult result) { result_ = std::move(result); };
  }

  void start_addition(int64_t delta, const ExecuteOptions& options) {
    Minitransaction transaction;
    for (NodeId node_id = 0; node_id < kParticipantCount; ++node_id) {
      transaction.add(node_id, 0, encode_delta(delta));
    }
    result_.reset();
    coordinator_.execute(session_id_, transaction, options, create_callback());
  }

  void await_result() {
    loop_.run_until([&] { return result_.has_value(); });
  }

  EventLoop& loop_;
  GatedNetwork gate_;
  Coordinator coordinator_;
  const SessionId session_id_ = coordinator_.create_session({});
  TrialState& state_;
  std::optional<TransactionResult> result_;
};

class Trials {
 public:
  // `cut` is null unless the fault is a network cut.
  Trials(const BenchOptions& options, const DeadCoordinatorOptions& scenario, ClusterConfig config,
         Client& client, NetworkCut* cut)
      : options_(options),
        scenario_(scenario),
        config_(std::move(config)),
        client_(client),
        session_(client.create_session()),
        cut_(cut) {}

  StatusOr<Measurements> measure() {
    MINITX_RETURN_IF_ERROR(clear_nodes(client_, options_, kParticipantCount, kWordBytes));
    MINITX_RETURN_IF_ERROR(exchange_words().status());
    measurements_ = create_measurements(kBenchmarkNames[static_cast<size_t>(scenario_.fault)],
                                        {.client_count = 1,
                                         .depth = 1,
                                         .duration = options_.duration,
                                         .execute_options = options_.execute_options});
    const Clock::time_point start_time = Clock::now();
    for (size_t index = 0;
         index < kStepNames.size() || Clock::now() < start_time + options_.duration; ++index) {
      measurements_.timeline.resize((Clock::now() - start_time) / kTimelineInterval + 1);
      MINITX_RETURN_IF_ERROR(run_trial(index % kStepNames.size()));
    }
    return measurements_;
  }

 private:
  bool has_victim_timeout() const { return cut_ != nullptr && scenario_.cut_duration > 0s; }

  int run_victim(size_t step_index) {
    if (cut_ != nullptr && !cut_->enter_inner_namespace().ok()) return EXIT_FAILURE;
    const auto loop = EventLoop::create();
    if (!loop.ok()) return EXIT_FAILURE;
    const auto network =
        create_tcp_network(**loop, {.credentials_directory = config_.credentials_directory});
    if (!network.ok()) return EXIT_FAILURE;
    const ExecuteOptions& options = options_.execute_options;
    return Victim(config_, **loop, **network, state_[0])
        .run(options, has_victim_timeout() ? scenario_.cut_duration / 2 : options.timeout,
             step_index + 1);
  }

  Status run_trial(size_t step_index) {
    state_[0].is_healed = false;
    ProcessGroup victim;
    MINITX_RETURN_IF_ERROR(victim.start_child([&] { return run_victim(step_index); }));
    if (!victim.wait_until_stopped(0)) {
      return {StatusCode::kUnavailable, "the coordinator process exited before its commit"};
    }
    const Clock::time_point start_time = Clock::now();
    MINITX_RETURN_IF_ERROR(inject_fault(victim));
    MINITX_ASSIGN_OR_RETURN(const uint64_t first_value, exchange_words());
    record_latency(step_index, Clock::now() - start_time);
    ++measurements_.counters[first_value == 0 ? "resolved_abort_count" : "resolved_commit_count"];

    MINITX_RETURN_IF_ERROR(heal_fault(victim, start_time));
    std::optional<ProcessGroup::Exit> exit;
    while (!(exit = victim.reap_child())) client_.poll(100us);
    MINITX_ASSIGN_OR_RETURN(const uint64_t second_value, exchange_words());
    MINITX_RETURN_IF_ERROR(measure_baseline());
    if (cut_ != nullptr) {
      measurements_.counters["late_outcome_count"] += state_[0].had_unknown_outcome.exchange(false);
    }
    if (!is_correct_outcome(first_value + second_value, exit->wait_status)) {
      report_wrong_answer(fmt::format("wrong outcome: step={} commit_count={} wait_status={}",
                                      kStepNames[step_index], first_value + second_value,
                                      exit->wait_status));
    }
    return {};
  }

  // The waiter's minitransaction on an idle cluster.
  Status measure_baseline() {
    const Clock::time_point start_time = Clock::now() + kSettleTime;
    while (Clock::now() < start_time) client_.poll(start_time - Clock::now());
    MINITX_RETURN_IF_ERROR(exchange_words().status());
    measurements_.operations["without_fault"].record_latency((Clock::now() - start_time) / 1us);
    return {};
  }

  // Precondition: `victim` has stopped itself.
  Status inject_fault(ProcessGroup& victim) {
    if (scenario_.fault == CoordinatorFault::kKill) victim.send_signal(0, SIGKILL);
    if (cut_ == nullptr) return {};
    MINITX_RETURN_IF_ERROR(cut_->set_forwarding(false));
    victim.send_signal(0, SIGCONT);
    return {};
  }

  Status heal_fault(ProcessGroup& victim, Clock::time_point fault_time) {
    if (cut_ != nullptr) {
      const Clock::time_point heal_time = fault_time + scenario_.cut_duration;
      while (Clock::now() < heal_time) client_.poll(heal_time - Clock::now());
      MINITX_RETURN_IF_ERROR(cut_->set_forwarding(true));
    }
    state_[0].is_healed = true;
    victim.send_signal(0, SIGCONT);
    return {};
  }

  // A live victim retries an aborted attempt until its timeout.
  bool is_correct_outcome(uint64_t commit_count, int wait_status) const {
    if (scenario_.fault == CoordinatorFault::kKill) return commit_count <= 1;
    if (wait_status == W_EXITCODE(kCommitExitCode, 0)) return commit_count == 1;
    return wait_status == W_EXITCODE(kAbortExitCode, 0) && commit_count == 0 &&
           has_victim_timeout();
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
  const DeadCoordinatorOptions& scenario_;
  const ClusterConfig config_;
  Client& client_;
  const std::unique_ptr<Session> session_;
  NetworkCut* const cut_;
  SharedArray<TrialState> state_{1};
  uint32_t last_attempt_count_ = 0;
  Measurements measurements_;
};

}  // namespace

StatusOr<Measurements> run_dead_coordinator_benchmark(const BenchOptions& options,
                                                      const DeadCoordinatorOptions& scenario) {
  MINITX_ASSIGN_OR_RETURN(ClusterConfig config, load_cluster_config(options.cluster_file));
  std::unique_ptr<NetworkCut> cut;
  if (scenario.fault == CoordinatorFault::kNetworkCut) {
    MINITX_ASSIGN_OR_RETURN(
        cut, NetworkCut::create(scenario.coordinator_namespace, scenario.router_namespace));
  }
  const auto client = Client::connect(options.cluster_file, {.use_background_thread = false});
  MINITX_RETURN_IF_ERROR(client.status());
  return Trials(options, scenario, std::move(config), **client, cut.get()).measure();
}

}  // namespace minitx::bench
