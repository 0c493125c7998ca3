#include <CLI/CLI.hpp>
#include <numeric>

#include "config/units.h"
#include "floor_probe/ring.h"
#include "measurement.h"

namespace minitx::floor_probe {
namespace {

CLI::Option* add_duration(CLI::App& command, const std::string& name, Duration& duration,
                          const std::string& description) {
  const auto store = [&](const std::string& text) {
    duration = require_value(parse_duration(text));
  };
  return command.add_option_function<std::string>(name, store, description)
      ->default_str(format_duration(duration));
}

void add_cluster_options(CLI::App& command, ClusterOptions& options) {
  const CLI::Range size_range(sizeof(Message), size_t{UINT16_MAX});
  command.add_option("--servers", options.servers, "HOST,...")->required();
  command.add_option("--port", options.port, "The first of 1 + --relays ports")
      ->check(CLI::Range(1U, UINT16_MAX - kMaxRelayCount));
  command.add_option("--nodes", options.node_count)->check(CLI::Range(1, 4096));
  command.add_option("--replicas", options.replica_count)->check(CLI::Range(1, 7));
  command.add_option("--relays", options.relay_count, "Threads for client traffic on each host")
      ->check(CLI::Range(1U, kMaxRelayCount - 1));
  add_duration(command, "--interval", options.send_interval, "Least time between a link's sends");
  command.add_option("--directory", options.directory, "Of a server's log; default: no sync");
  command.add_option("--update-bytes", options.update_bytes, "Per node")->check(size_range);
  command.add_option("--read-bytes", options.read_bytes, "Each way")->check(size_range);
  command.add_option("--read-ratio", options.reads_per_update, "Reads per update")
      ->check(CLI::Range(0.0, 1000.0));
  command.add_option("--node-mix", options.node_mix, "Weights of updates on 1, 2, ... nodes")
      ->check(CLI::Range(0.0, 100.0));
  command.add_option("--zipf", options.zipf_exponent, "Skew of the directories")
      ->check(CLI::Range(0.0, 4.0));
  command.add_option("--directories-per-node", options.directories_per_node)
      ->check(CLI::Range(1, 4096));
}

void add_load_options(CLI::App& command, bench::BenchOptions& load) {
  command.add_option("--clients", load.client_count, "Processes on this host")
      ->check(CLI::Range(1, 16384));
  command.add_option("--first-client", load.first_client_index);
  command.add_option("--total-clients", load.total_client_count, "On all hosts");
  command.add_option("--rate", load.rate, "Updates per second over all hosts")
      ->required()
      ->check(CLI::Range(0.001, 1e9));
  add_duration(command, "--duration", load.duration, "Measured time");
  add_duration(command, "--warm-up", load.warm_up, "Unmeasured load before it");
  const auto store_start_time = [&](double seconds) {
    load.start_time = std::chrono::duration_cast<Duration>(seconds * 1s);
  };
  command.add_option_function<double>("--start-at", store_start_time, "Unix time of the warm-up")
      ->check(CLI::Range(0.0, 9e9));
}

Status check_options(const ClusterOptions& options, uint32_t server_index, Duration duration) {
  if (options.replica_count > options.servers.size() || server_index >= options.servers.size()) {
    return make_error(StatusCode::kInvalidArgument,
                      "too few servers: server_count={} replica_count={} server_index={}",
                      options.servers.size(), options.replica_count, server_index);
  }
  if (duration <= 0s || duration > 24h) {
    return make_error(StatusCode::kInvalidArgument, "--duration {} is not above 0 and at most 24h",
                      format_duration(duration));
  }
  if (std::reduce(options.node_mix.begin(), options.node_mix.end()) > 0) return {};
  return {StatusCode::kInvalidArgument, "--node-mix needs a positive weight"};
}

int run_program(int argument_count, char** arguments) {
  CLI::App program("Measures the floor of a dense cluster. Unauthenticated: for test networks.");
  program.require_subcommand(1);
  program.option_defaults()->always_capture_default()->delimiter(',');
  ClusterOptions options;

  uint32_t server_index = 0;
  Duration lifetime = 10min;
  CLI::App& server = *program.add_subcommand("server", "Run one host's replicas");
  add_cluster_options(server, options);
  server.add_option("--index", server_index, "Of this host in --servers")->required();
  add_duration(server, "--lifetime", lifetime, "Exit after this time");

  bench::BenchOptions load{.depth = 1};
  CLI::App& client = *program.add_subcommand("client", "Run one host's open-loop clients");
  add_cluster_options(client, options);
  add_load_options(client, load);
  const CLI::Option* json_flag = client.add_flag("--json")->description("Print JSON");

  CLI11_PARSE(program, argument_count, arguments);
  require_ok(check_options(options, server_index, load.duration));
  if (server.parsed()) run_server(options, server_index, lifetime);
  load.total_client_count = std::max(load.total_client_count, load.client_count);
  if (options.directory.empty()) load.execute_options.ack = Acknowledgment::kEarly;
  run_clients(options, load, json_flag->count() > 0);
}

}  // namespace
}  // namespace minitx::floor_probe

int main(int argument_count, char** arguments) {
  return minitx::floor_probe::run_program(argument_count, arguments);
}
