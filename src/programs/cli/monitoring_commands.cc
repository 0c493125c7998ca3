// minitx top and exporter.
#include <thread>

#include "cli/commands.h"
#include "monitoring/exporter.h"
#include "monitoring/top_view.h"

namespace minitx::cli {
namespace {

// Moves the cursor to the top left corner and erases the screen.
constexpr const char* kClearScreen = "\033[H\033[2J";

struct MonitoringOptions {
  std::string cluster_file;
  Duration interval = 1s;
  uint64_t screen_count = 0;
  size_t row_count = 5;
  std::string listen_address = "127.0.0.1:9740";
  bool allows_remote_access = false;
};

Status run_top(const MonitoringOptions& options) {
  using Clock = std::chrono::steady_clock;
  MINITX_ASSIGN_OR_RETURN(const auto client, AdministrationClient::create(options.cluster_file));
  ClusterReport previous = client->get_availability_report();
  Clock::time_point previous_time = Clock::now();
  for (uint64_t index = 0; options.screen_count == 0 || index < options.screen_count; ++index) {
    std::this_thread::sleep_until(previous_time + options.interval);
    ClusterReport current = client->get_availability_report();
    const Clock::time_point now = Clock::now();
    const char* separator = isatty(STDOUT_FILENO) == 1 ? kClearScreen : index == 0 ? "" : "\n";
    MINITX_RETURN_IF_ERROR(write_output(
        separator + format_top_view(previous, current, now - previous_time, options.row_count)));
    previous = std::move(current);
    previous_time = now;
  }
  return {};
}

Status run_exporter_command(const MonitoringOptions& options) {
  MINITX_ASSIGN_OR_RETURN(const HostAndPort address, split_address(options.listen_address));
  if (!is_loopback_host(address.host) && !options.allows_remote_access) {
    return make_error(StatusCode::kInvalidArgument,
                      "--listen {} is not a loopback address, and the exporter has no "
                      "authentication; pass --allow-unauthenticated to confirm",
                      options.listen_address);
  }
  return run_exporter(options.cluster_file, address);
}

}  // namespace

void register_monitoring_commands(CLI::App& app) {
  auto options = std::make_shared<MonitoringOptions>();

  CLI::App& top = *app.add_subcommand("top", "Show live rates, contention and durability delays");
  add_cluster_option(top, options->cluster_file);
  add_duration_option(top, "--interval", options->interval, "Time between screens");
  top.add_option("--count", options->screen_count, "Exit after this many screens");
  top.add_option("--rows", options->row_count, "Rows per table")
      ->check(CLI::Range(1U, kMaxNodeCount))
      ->capture_default_str();
  set_action(top, [options] { return run_top(*options); });

  CLI::App& exporter = *app.add_subcommand("exporter", "Serve Prometheus /metrics and /ready");
  add_cluster_option(exporter, options->cluster_file);
  exporter.add_option("--listen", options->listen_address, "HOST:PORT")->capture_default_str();
  exporter.add_flag("--allow-unauthenticated", options->allows_remote_access,
                    "Permit plain HTTP on an address other than loopback");
  set_action(exporter, [options] { return run_exporter_command(*options); });
}

}  // namespace minitx::cli
