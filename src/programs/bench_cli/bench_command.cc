// minitx bench: the common options, `kv` and `merge`.
#include "bench_cli/bench_command.h"

#include <absl/strings/numbers.h>

#include "base/errors.h"
#include "bench/harness.h"
#include "bench/kv_workload.h"
#include "bench/report.h"
#include "config/cluster_file.h"
#include "proxy/proxy_socket.h"
#include "runtime/tcp_network.h"
#include "server/process_lock.h"

namespace minitx::cli {
namespace {

constexpr uint32_t kMaxClientCount = 16384;
constexpr uint32_t kMaxDepth = 65536;
constexpr double kMaxRate = 1e9;
constexpr double kMaxUnixSeconds = 9e9;
constexpr char kHostGroup[] = "Runs over several hosts";

// Includes the proxy, if this host runs a server.
std::vector<pid_t> list_server_pids(const std::string& cluster_file) {
  std::vector<pid_t> pids;
  const StatusOr<ClusterConfig> config = load_cluster_config(cluster_file);
  if (!config.ok()) return pids;
  for (const ClusterProcess& process : list_processes(*config)) {
    if (const std::optional<pid_t> pid = find_process_id(process)) pids.push_back(*pid);
  }
  const std::optional<pid_t> proxy_pid = find_proxy_process_id(*config);
  if (proxy_pid && !pids.empty()) pids.push_back(*proxy_pid);
  return pids;
}

Status print_report(const StatusOr<bench::Measurements>& measurements, bool as_json) {
  MINITX_RETURN_IF_ERROR(measurements.status());
  fmt::print("{}", as_json ? bench::build_json_report(*measurements).dump() + "\n"
                           : bench::format_text_report(*measurements));
  if (measurements->wrong_answer_count == 0) {
    const auto counter = measurements->counters.find(bench::kUnansweredClientCounter);
    if (counter == measurements->counters.end()) return {};
    return make_error(StatusCode::kTimeout,
                      "no answer was wrong, but a final sync or check timed out: {}={}",
                      counter->first, counter->second);
  }
  return make_error(StatusCode::kCorruption, "the run is not verified: failed_check_count={}",
                    measurements->wrong_answer_count);
}

void add_load_options(CLI::App& command, bench::BenchOptions& options) {
  command
      .add_option("--rate", options.rate,
                  "Open-loop updates per second over all hosts; default: closed loop")
      ->check(create_range_validator(0.001, kMaxRate));
  command
      .add_option("--depth", options.depth,
                  "Operations in flight per client; default: 1, or up to 64 with --rate")
      ->check(CLI::Range(1U, kMaxDepth));
  add_duration_option(command, "--duration", options.duration, "Measured time");
  add_duration_option(command, "--warm-up", options.warm_up, "Unmeasured load before it");
  add_execute_options(command, options.execute_options, "Of one operation");
  command.add_option("--seed", options.seed, "Random seed; default: a new one");
  command.add_option_function<NodeId>(
      "--watch-node", [&](NodeId node_id) { options.watched_node_id = node_id; },
      "Report the operations that touch this node separately");
  command
      .add_option("--kill-fraction", options.kill_fraction,
                  "Kill this fraction of the clients in the middle of the run")
      ->check(create_range_validator(0, 1));
}

void add_start_option(CLI::App& command, bench::BenchOptions& options) {
  command
      .add_option_function<double>(
          "--start-at",
          [&](double seconds) {
            options.start_time =
                std::chrono::duration_cast<Duration>(std::chrono::duration<double>(seconds));
          },
          "Start of the warm-up, in seconds since the Unix epoch")
      ->check(create_range_validator(0, kMaxUnixSeconds))
      ->group(kHostGroup);
}

void register_kv_benchmark(CLI::App& bench) {
  auto options = std::make_shared<bench::KvOptions>();
  CLI::App& command = *add_bench_subcommand(
      bench, "kv", "Compare two values of 128 bytes and write two, at the nodes' start",
      [options] { return bench::create_kv_workload(*options); });
  command.add_option("--nodes", options->node_count, "Use only the first nodes; default: all");
  command.add_option("--nodes-per-update", options->nodes_per_update, "Participants of an update")
      ->check(CLI::Range(1, 2))
      ->capture_default_str();
  command.add_option("--keys", options->key_count, "Keys per client")->capture_default_str();
  command.add_option("--zipf", options->zipf_exponent, "Skew of the keys; 0 is uniform")
      ->check(create_range_validator(0, 10))
      ->capture_default_str();
  add_size_option(command, "--region-size", options->region_bytes,
                  "Bytes of each node that may be used");
  command.add_flag("--spread", options->spreads_keys, "Space the keys evenly over the region");
}

void register_merge_command(CLI::App& bench) {
  auto paths = std::make_shared<std::vector<std::string>>();
  CLI::App& command = *bench.add_subcommand("merge", "Merge the JSON reports of one run's hosts");
  command.add_option("reports", *paths, "Outputs of --json")->required();
  const CLI::Option* json_flag = command.add_flag("--json")->description("Print JSON");
  set_action(command, [paths, json_flag] {
    return print_report(bench::merge_report_files(*paths), json_flag->count() > 0);
  });
}

}  // namespace

CLI::App* add_bench_subcommand(CLI::App& bench, const std::string& name,
                               const std::string& description, BenchmarkRunner run_benchmark) {
  auto options = std::make_shared<bench::BenchOptions>();
  CLI::App& command = *bench.add_subcommand(name, description);
  add_cluster_option(command, options->cluster_file);
  add_client_options(command, *options);
  add_load_options(command, *options);
  add_start_option(command, *options);
  command.add_flag("--overwrite", options->overwrites_data,
                   "Overwrite bytes that an application may own; kv and hot require it");
  const CLI::Option* json_flag = command.add_flag("--json")->description("Print JSON");
  set_action(command, [options, json_flag, run_benchmark = std::move(run_benchmark)] {
    raise_descriptor_limit();
    return print_report(run_benchmark(*options), json_flag->count() > 0);
  });
  return &command;
}

CLI::App* add_bench_subcommand(CLI::App& bench, const std::string& name,
                               const std::string& description, WorkloadFactory create_workload) {
  return add_bench_subcommand(
      bench, name, description,
      [create_workload = std::move(create_workload)](const bench::BenchOptions& options) {
        return run_workload(*create_workload(), options);
      });
}

StatusOr<bench::Measurements> run_workload(bench::Workload& workload,
                                           const bench::BenchOptions& options) {
  return bench::run_benchmark(workload, options,
                              [&] { return list_server_pids(options.cluster_file); });
}

void add_client_options(CLI::App& command, bench::BenchOptions& options) {
  command.add_option("--clients", options.client_count, "Client processes on this host")
      ->check(CLI::Range(1U, kMaxClientCount))
      ->capture_default_str();
  command
      .add_option("--first-client", options.first_client_index, "This host's first client index")
      ->group(kHostGroup);
  command.add_option("--total-clients", options.total_client_count, "Clients on all hosts")
      ->group(kHostGroup);
}

CLI::Validator create_range_validator(double min, double max) {
  const auto validate = [=](const std::string& text) {
    double value = 0;
    const bool is_valid = absl::SimpleAtod(text, &value) && value >= min && value <= max;
    return is_valid ? "" : fmt::format("{} is not a number from {} to {}", text, min, max);
  };
  return {validate, fmt::format("[{} - {}]", min, max)};
}

void register_benchmarks(CLI::App& bench) {
  register_fs_benchmark(bench);
  register_populate_command(bench);
  register_kv_benchmark(bench);
  register_hot_benchmark(bench);
  register_merge_command(bench);
}

}  // namespace minitx::cli
