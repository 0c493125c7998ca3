#include "bench/harness.h"

#include <sched.h>
#include <sys/prctl.h>
#include <sys/resource.h>
#include <sys/wait.h>
#include <unistd.h>

#include <csignal>
#include <thread>

#include "bench/client_process.h"
#include "bench/cpu_meter.h"
#include "bench/process_group.h"
#include "bench/sample_collector.h"

namespace minitx::bench {
namespace {

// The exit code of a client whose last request got no answer, as opposed to a wrong one.
constexpr int kUnansweredExitCode = 3;

bool is_unanswered(const Status& status) {
  return status.code() == StatusCode::kTimeout || status.code() == StatusCode::kAborted ||
         status.code() == StatusCode::kOutcomeUnknown;
}

using namespace std::chrono_literals;

constexpr uint32_t kDefaultOpenLoopDepth = 64;
constexpr uint64_t kMaxSlotCount = uint64_t{1} << 22;
constexpr Duration kMaxRunTime = 24h;
constexpr Duration kCollectionInterval = 20ms;
constexpr Duration kProgressInterval = 1s;
// Lets every client see the start time before it arrives.
constexpr Duration kStartDelay = 200ms;
// Limit on the time for connecting, and on the time for Worker::finish.
constexpr Duration kPhaseTimeout = 300s;

Status resolve_options(BenchOptions& options) {
  MINITX_RETURN_IF_ERROR(resolve_client_range(options));
  if (options.depth == 0) options.depth = options.rate > 0 ? kDefaultOpenLoopDepth : 1;
  if (options.seed == 0) options.seed = uint64_t{std::random_device()()} << 20;
  if (uint64_t{options.total_client_count} * options.depth > kMaxSlotCount) {
    return make_error(StatusCode::kInvalidArgument,
                      "too many operations in flight: total_client_count={} depth={} limit={}",
                      options.total_client_count, options.depth, kMaxSlotCount);
  }
  const Duration timeout = options.execute_options.timeout;
  if (options.duration <= 0s ||
      std::max({options.duration, options.warm_up, timeout}) > kMaxRunTime) {
    return make_error(
        StatusCode::kInvalidArgument,
        "duration out of range: duration_ms={} warm_up_ms={} timeout_ms={} limit_ms={}",
        options.duration / 1ms, options.warm_up / 1ms, timeout / 1ms, kMaxRunTime / 1ms);
  }
  return {};
}

// With the share of one client among thousands, the parent takes its CPU samples and injects its
// faults seconds late. Without CAP_SYS_NICE this has no effect. Children do not inherit it.
void raise_priority() {
  const sched_param parameters{};
  sched_setscheduler(0, sched_getscheduler(0) | SCHED_RESET_ON_FORK, &parameters);
  setpriority(PRIO_PROCESS, 0, PRIO_MIN);
}

// The life cycle of this host's client processes.
class Run {
 public:
  Run(Workload& workload, const BenchOptions& options)
      : workload_(workload),
        options_(options),
        channel_(options.client_count),
        collector_(workload, options, channel_) {}

  StatusOr<Measurements> measure(const ServerPidSource& list_server_pids,
                                 Clock::time_point launch_time) {
    const std::vector<pid_t> server_pids = list_server_pids();
    const Duration parent_set_up_time = Clock::now() - launch_time;
    MINITX_RETURN_IF_ERROR(start_clients());
    const Duration set_up_time = Clock::now() - launch_time;
    raise_priority();
    MINITX_RETURN_IF_ERROR(publish_start_time());
    supervise_until(measurement_start_time_);
    server_meter_.emplace(server_pids);
    CpuMeter client_meter(clients_.get_running_pids());
    supervise_until(measurement_start_time_ + options_.duration / 2);
    if (options_.kill_fraction > 0) kill_clients(client_meter);
    workload_.inject_fault();
    // A client that has nothing in flight exits at the end, and takes its CPU clock with it.
    const Clock::time_point end_time = measurement_start_time_ + options_.duration;
    supervise_until(end_time - kCollectionInterval);
    client_meter.take_sample();
    supervise_until(end_time);
    server_meter_->take_sample();
    client_meter.take_sample();
    CpuMeter server_meter = *std::exchange(server_meter_, std::nullopt);
    supervise_until(end_time + get_drain_timeout(options_) + kPhaseTimeout);
    if (isatty(STDERR_FILENO) != 0) fmt::print(stderr, "\r\033[K");

    Measurements measurements = collector_.take_measurements();
    measurements.killed_client_count = killed_count_ + clients_.get_running_count();
    measurements.wrong_answer_count += failed_count_ - unanswered_count_;
    measurements.killed_client_count += unanswered_count_;
    if (unanswered_count_ > 0) measurements.counters[kUnansweredClientCounter] = unanswered_count_;
    if (options_.start_time) {
      measurements.counters["max_set_up_ms"] = set_up_time / 1ms;
      measurements.counters["max_set_up_before_clients_ms"] = parent_set_up_time / 1ms;
    }
    measurements.server_cpu_seconds =
        server_meter.get_cpu_seconds() + measure_restarted_servers(server_pids, list_server_pids());
    measurements.client_cpu_seconds = client_meter.get_cpu_seconds();
    return measurements;
  }

 private:
  int run_child(uint32_t local_index) {
    // The default slack of 50 us would delay every open-loop start and count as latency.
    prctl(PR_SET_TIMERSLACK, 1);
    const Status status = run_client_process(workload_, options_, channel_, local_index);
    if (!status.ok()) {
      channel_.print_message(MessageKind::kFailedClient, options_.first_client_index + local_index,
                             status.message());
      return is_unanswered(status) ? kUnansweredExitCode : EXIT_FAILURE;
    }
    channel_.get_client_state(local_index).phase = ClientPhase::kFinished;
    return EXIT_SUCCESS;
  }

  Status start_clients() {
    for (uint32_t index = 0; index < options_.client_count; ++index) {
      MINITX_RETURN_IF_ERROR(clients_.start_child([&] { return run_child(index); }));
    }
    const Clock::time_point deadline = Clock::now() + kPhaseTimeout;
    for (uint32_t index = 0; index < options_.client_count;) {
      reap_clients();
      if (failed_count_ > 0 || Clock::now() > deadline) {
        return make_error(StatusCode::kUnavailable,
                          "clients failed to start: failed_count={} client_count={}", failed_count_,
                          options_.client_count);
      }
      if (clients_.is_running(index) &&
          channel_.get_client_state(index).phase == ClientPhase::kConnecting) {
        std::this_thread::sleep_for(kCollectionInterval);
      } else {
        ++index;
      }
    }
    return {};
  }

  Status publish_start_time() {
    Duration delay = kStartDelay;
    if (options_.start_time) {
      delay = *options_.start_time - std::chrono::system_clock::now().time_since_epoch();
      if (delay + options_.warm_up < kStartDelay) {
        return make_error(StatusCode::kTimeout,
                          "clients connected too late for the start time: late_ms={}",
                          -delay / 1ms);
      }
    }
    last_progress_time_ = Clock::now() + delay;
    measurement_start_time_ = last_progress_time_ + options_.warm_up;
    channel_.get_run_state().start_ticks = last_progress_time_.time_since_epoch().count();
    return {};
  }

  // Returns early once all clients have exited.
  void supervise_until(Clock::time_point deadline) {
    while (Clock::now() < deadline && clients_.get_running_count() > 0) {
      std::this_thread::sleep_until(std::min(deadline, Clock::now() + kCollectionInterval));
      collector_.collect_samples();
      reap_clients();
      if (Clock::now() >= last_progress_time_ + kProgressInterval) report_progress();
    }
  }

  void report_progress() {
    if (server_meter_) server_meter_->take_sample();
    const Clock::time_point now = Clock::now();
    const Duration run_time = now - measurement_start_time_;
    const std::string phase =
        run_time < kProgressInterval / 2 ? "warm-up"
        : run_time > options_.duration + kProgressInterval / 2
            ? "finishing"
            : fmt::format("{}/{} s", (run_time + 500ms) / 1s, (options_.duration + 500ms) / 1s);
    fmt::print(stderr, "{}: {}{}", phase, collector_.take_progress_text(now - last_progress_time_),
               isatty(STDERR_FILENO) != 0 ? "\033[K\r" : "\n");
    last_progress_time_ = now;
  }

  void reap_clients() {
    while (const std::optional<ProcessGroup::Exit> exit = clients_.reap_child()) {
      if (exit->wait_status == 0) continue;
      const int signal_number = WIFSIGNALED(exit->wait_status) ? WTERMSIG(exit->wait_status) : 0;
      if (signal_number == SIGKILL || signal_number == SIGTERM) {
        ++killed_count_;
        continue;
      }
      ++failed_count_;
      if (signal_number == 0) {
        unanswered_count_ += WEXITSTATUS(exit->wait_status) == kUnansweredExitCode;
        continue;
      }
      channel_.print_message(MessageKind::kFailedClient,
                             options_.first_client_index + exit->child_index,
                             fmt::format("crashed: signal={}", signal_number));
    }
  }

  void kill_clients(CpuMeter& client_meter) {
    client_meter.take_sample();
    const size_t victim_count = std::llround(options_.kill_fraction * options_.client_count);
    for (size_t index = 0; index < victim_count; ++index) {
      clients_.send_signal(index * options_.client_count / victim_count, SIGKILL);
    }
  }

  // Returns the CPU seconds of the servers that started during the run.
  static double measure_restarted_servers(const std::vector<pid_t>& initial_pids,
                                          std::vector<pid_t> final_pids) {
    for (const pid_t pid : initial_pids) std::erase(final_pids, pid);
    CpuMeter meter({});
    meter.add_processes(final_pids);
    meter.take_sample();
    return meter.get_cpu_seconds();
  }

  Workload& workload_;
  const BenchOptions& options_;
  ClientChannel channel_;
  SampleCollector collector_;
  ProcessGroup clients_;
  std::optional<CpuMeter> server_meter_;  // Set during the measured duration.
  Clock::time_point measurement_start_time_;
  Clock::time_point last_progress_time_;
  uint32_t killed_count_ = 0;
  uint32_t failed_count_ = 0;
  uint32_t unanswered_count_ = 0;  // Included in failed_count_.
};

}  // namespace

Status resolve_client_range(BenchOptions& options) {
  if (options.total_client_count == 0) options.total_client_count = options.client_count;
  if (options.client_count == 0 ||
      uint64_t{options.first_client_index} + options.client_count > options.total_client_count) {
    return make_error(StatusCode::kInvalidArgument,
                      "clients must be a non-empty part of the total: client_count={} "
                      "first_client_index={} total_client_count={}",
                      options.client_count, options.first_client_index, options.total_client_count);
  }
  return {};
}

Status run_with_client(const BenchOptions& options, absl::FunctionRef<Status(Client&)> body) {
  auto client = Client::connect(options.cluster_file, {.use_background_thread = false});
  return client.ok() ? body(**client) : client.status();
}

StatusOr<Measurements> run_benchmark(Workload& workload, BenchOptions options,
                                     const ServerPidSource& list_server_pids) {
  const Clock::time_point launch_time = Clock::now();
  MINITX_RETURN_IF_ERROR(resolve_options(options));
  MINITX_RETURN_IF_ERROR(run_with_client(options, [&](Client& client) {
    MINITX_RETURN_IF_ERROR(client.get_node_size(options.watched_node_id.value_or(0)).status());
    return workload.set_up(client, options);
  }));
  StatusOr<Measurements> measurements =
      Run(workload, options).measure(list_server_pids, launch_time);
  const Status status = run_with_client(options, [&](Client& client) {
    if (measurements.ok()) {
      record_verification(
          workload.verify(client, measurements->killed_client_count, measurements->counters),
          *measurements);
    }
    return workload.tear_down(client);
  });
  if (!measurements.ok()) return measurements;
  record_verification(status, *measurements);
  workload.add_measurements(*measurements);
  return measurements;
}

}  // namespace minitx::bench
