// minitx bench hot: the contention and failure scenarios.
#include <sys/syscall.h>

#include <csignal>

#include "bench/hot_workloads.h"
#include "bench_cli/bench_command.h"
#include "config/cluster_file.h"
#include "server/local_cluster.h"
#include "server/process_lock.h"

namespace minitx::cli {
namespace {

using bench::BenchOptions;
using Report = StatusOr<bench::Measurements>;

constexpr uint64_t kWideRangeBytes = 64;
constexpr uint64_t kLongRangeBytes = uint64_t{2} << 20;
constexpr Duration kRestartTimeout = std::chrono::seconds(60);

struct HotOptions {
  std::string scenario = "allocate";
  std::optional<uint32_t> nodes_per_update;
  bench::AllocateOptions allocate;
  std::string retry_policy = "immediate";
  bool conflicts_everywhere = false;
  bool compares_everywhere = false;
  bench::RollbackOptions rollback;
  std::string crash_command;
  std::string restart_command;
  bench::DeadCoordinatorOptions dead_coordinator;
};

const std::map<std::string, bench::RetryPolicy> kRetryPolicies = {
    {"immediate", bench::RetryPolicy::kImmediate},
    {"new-session", bench::RetryPolicy::kNewSession},
    {"reread", bench::RetryPolicy::kReread},
    {"backoff", bench::RetryPolicy::kBackoff}};

const std::map<std::string, bench::CoordinatorFault> kCoordinatorFaults = {
    {"killed-coordinator", bench::CoordinatorFault::kKill},
    {"stopped-coordinator", bench::CoordinatorFault::kStop},
    {"cut-coordinator", bench::CoordinatorFault::kNetworkCut}};

Status run_shell_command(const std::string& command) {
  const int wait_status = std::system(command.c_str());
  if (wait_status == 0) return {};
  return make_error(StatusCode::kUnavailable, "command failed: wait_status={} command={}",
                    wait_status, command);
}

// Makes `rollback` kill and restart the replicas of `node_id`.
Status control_local_replicas(const std::string& cluster_file, const ClusterConfig& config,
                              NodeId node_id, bench::RollbackOptions& rollback) {
  std::vector<ClusterProcess> replicas = list_processes(config);
  std::erase_if(replicas, [&](const ClusterProcess& other) { return other.node_id != node_id; });
  const size_t running_count = std::count_if(replicas.begin(), replicas.end(), [](auto& replica) {
    return find_process_id(replica).has_value();
  });
  if (running_count == 0 || running_count != replicas.size()) {
    return make_error(StatusCode::kInvalidArgument,
                      "without --crash-command, every replica of the node to crash must run on "
                      "this host: node_id={} replica_count={} running_count={}",
                      node_id, replicas.size(), running_count);
  }
  rollback.crash_node = [config, replicas]() -> Status {
    for (const ClusterProcess& replica : replicas) {
      MINITX_ASSIGN_OR_RETURN(const FileDescriptor process, open_process(config, replica));
      if (process.is_open()) syscall(SYS_pidfd_send_signal, process.get(), SIGKILL, nullptr, 0);
    }
    return Status();
  };
  rollback.restart_node = [=, path = resolve_cluster_file(cluster_file)] {
    return start_local_processes(path, config, replicas, kRestartTimeout).status();
  };
  return {};
}

Report run_rollback(const HotOptions& hot, BenchOptions options) {
  MINITX_ASSIGN_OR_RETURN(const ClusterConfig config, load_cluster_config(options.cluster_file));
  options.watched_node_id = options.watched_node_id.value_or(0);
  bench::RollbackOptions rollback = hot.rollback;
  rollback.nodes_per_update = hot.nodes_per_update.value_or(
      std::min<uint32_t>(rollback.nodes_per_update, config.nodes.size()));
  if (!hot.crash_command.empty()) {
    rollback.crash_node = [&] { return run_shell_command(hot.crash_command); };
    rollback.restart_node = [&] { return run_shell_command(hot.restart_command); };
  } else if (options.first_client_index == 0) {
    MINITX_RETURN_IF_ERROR(
        control_local_replicas(options.cluster_file, config, *options.watched_node_id, rollback));
  }
  return run_workload(*bench::create_rollback_workload(rollback), options);
}

// Returns null for a scenario that needs more than a workload.
std::unique_ptr<bench::Workload> create_workload(const HotOptions& hot) {
  if (hot.scenario == "allocate") return bench::create_allocate_workload(hot.allocate);
  if (hot.scenario == "compare") {
    return bench::create_compare_workload({hot.nodes_per_update.value_or(1),
                                           kRetryPolicies.at(hot.retry_policy),
                                           hot.conflicts_everywhere, hot.compares_everywhere});
  }
  if (hot.scenario == "queue")
    return bench::create_queue_workload(kRetryPolicies.at(hot.retry_policy));
  if (hot.scenario == "all-nodes") return bench::create_large_workload(0, kWideRangeBytes);
  if (hot.scenario == "long-range") return bench::create_large_workload(2, kLongRangeBytes);
  if (hot.scenario == "deadlock") {
    return bench::create_deadlock_workload(hot.nodes_per_update.value_or(2));
  }
  return nullptr;
}

Report run_scenario(const HotOptions& hot, const BenchOptions& options) {
  if (const auto workload = create_workload(hot)) return run_workload(*workload, options);
  if (hot.scenario == "rollback") return run_rollback(hot, options);
  bench::DeadCoordinatorOptions scenario = hot.dead_coordinator;
  scenario.fault = kCoordinatorFaults.at(hot.scenario);
  return bench::run_dead_coordinator_benchmark(options, scenario);
}

void add_fault_options(CLI::App& command, HotOptions& hot) {
  add_duration_option(command, "--downtime", hot.rollback.downtime, "rollback: until the restart");
  add_duration_option(command, "--cut-duration", hot.dead_coordinator.cut_duration,
                      "cut-coordinator: if not 0, twice the coordinator's timeout");
  CLI::Option* crash_option = command.add_option(
      "--crash-command", hot.crash_command, "rollback: a shell command that replaces the kill");
  crash_option->needs(command
                          .add_option("--restart-command", hot.restart_command,
                                      "rollback: a shell command that replaces the restart")
                          ->needs(crash_option));
  command.add_option("--coordinator-namespace", hot.dead_coordinator.coordinator_namespace,
                     "cut-coordinator: path of the network namespace in which it runs");
  command.add_option("--router-namespace", hot.dead_coordinator.router_namespace,
                     "cut-coordinator: path of the network namespace that forwards its packets");
}

}  // namespace

void register_hot_benchmark(CLI::App& bench) {
  auto hot = std::make_shared<HotOptions>();
  CLI::App& command = *add_bench_subcommand(
      bench, "hot", "Contention and failure scenarios, in the first 4 MiB of the nodes",
      [hot](const BenchOptions& options) { return run_scenario(*hot, options); });
  command.option_defaults()->group("Scenarios");
  command
      .add_option("--scenario", hot->scenario, "`rollback` kills and restarts --watch-node, or 0")
      ->check(CLI::IsMember({"allocate", "compare", "queue", "all-nodes", "long-range", "deadlock",
                             "killed-coordinator", "stopped-coordinator", "cut-coordinator",
                             "rollback"}))
      ->capture_default_str();
  command
      .add_option("--nodes-per-update", hot->nodes_per_update,
                  "Participants; default: 1 for compare, 2 for deadlock, 8 for rollback")
      ->check(CLI::Range(1U, kMaxNodeCount));
  add_size_option(command, "--bitmap-size", hot->allocate.bitmap_bytes, "allocate: the hot range");
  command
      .add_option("--fill", hot->allocate.fill_fraction, "allocate: fraction of bits set at first")
      ->check(create_range_validator(0, 1));
  command.add_flag("--free", hot->allocate.frees_bits, "allocate: free as many bits as allocated");
  command.add_option("--retry", hot->retry_policy, "compare, queue: what follows a failed compare")
      ->check(CLI::IsMember({"immediate", "new-session", "reread", "backoff"}))
      ->capture_default_str();
  command.add_flag("--conflict-everywhere", hot->conflicts_everywhere,
                   "compare: also overwrite one word on each other participant");
  command.add_flag("--compare-everywhere", hot->compares_everywhere,
                   "compare: also compare and write one word on each other participant");
  command.add_option("--ranges", hot->rollback.range_count, "rollback: Zipf 0.8 ranges per node")
      ->check(CLI::Range(uint64_t{1}, bench::kScratchBytes / bench::kWordBytes - 1))
      ->capture_default_str();
  add_fault_options(command, *hot);
}

}  // namespace minitx::cli
