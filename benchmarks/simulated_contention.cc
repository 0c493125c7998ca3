// Hot words under the production code in simulated time, where a message takes 20 to 100 us.
#include <CLI/CLI.hpp>

#include "unit/replica/contention_load.h"

namespace minitx {
namespace {

void add_duration_option(CLI::App& app, const std::string& name, Duration& duration,
                         Duration unit) {
  app.add_option_function<int64_t>(name,
                                   [&duration, unit](int64_t count) { duration = count * unit; })
      ->default_str(std::to_string(duration / unit));
}

void add_options(CLI::App& app, ContentionOptions& options) {
  app.option_defaults()->always_capture_default();
  app.add_option("--replicas", options.replica_count)->check(CLI::Range(1, 7));
  app.add_option("--hot-nodes", options.hot_node_count)->check(CLI::Range(1, 64));
  app.add_option("--private-nodes", options.private_node_count)->check(CLI::Range(0, 64));
  app.add_flag("!--blind", options.compares_words, "Writes the hot words without a compare");
  app.add_flag("--pairs", options.chooses_pairs, "Updates a random pair of the hot words");
  app.add_flag("--read-first", options.reads_first, "Reads before the first attempt");
  app.add_flag("--reread", options.reads_before_retry, "Reads before each retry");
  app.add_flag("--new-session", options.replaces_session, "Retries in a new session");
  app.add_flag("!--no-bystander", options.has_bystander, "Leaves the other words alone");
  app.add_flag("--repeat-timeout", options.repeats_timeout, "Gives each call the whole timeout");
  app.add_option("--spikes", options.spike_probability, "Fraction of messages that take 1 to 30 ms")
      ->check(CLI::Range(0.0, 1.0));
  app.add_flag_callback("--durable", [&options] { options.ack = Acknowledgment::kDurable; });
  app.add_option("--sessions", options.session_count)->check(CLI::Range(0, 100'000));
  app.add_option("--clients", options.client_count)->check(CLI::Range(1, 4000));
  app.add_option("--rate", options.rate, "Operations per second; 0 for a closed loop");
  app.add_option("--recovery-rate", options.recovery_rate, "The rate after the measurement");
  add_duration_option(app, "--timeout-ms", options.timeout, 1ms);
  add_duration_option(app, "--warm-up-ms", options.warm_up, 1ms);
  add_duration_option(app, "--duration-ms", options.duration, 1ms);
  add_duration_option(app, "--recovery-ms", options.recovery_duration, 1ms);
  add_duration_option(app, "--sync-us", options.sync_latency, 1us);
  add_duration_option(app, "--message-cpu-us", options.message_cpu_time, 1us);
}

}  // namespace
}  // namespace minitx

int main(int argument_count, char** arguments) {
  using namespace std::chrono_literals;
  minitx::ContentionOptions options;
  CLI::App app("Measures contention for hot words in simulated time");
  minitx::add_options(app, options);
  CLI11_PARSE(app, argument_count, arguments);
  if (options.chooses_pairs && options.hot_node_count < 2) {
    return app.exit(CLI::ValidationError("--pairs", "needs --hot-nodes of at least 2"));
  }
  const minitx::ContentionResult result = minitx::ContentionLoad::measure_contention(options);
  fmt::print(
      "commits_per_second={:.0f} attempts={:.2f} dependency_waits={:.2f} timeouts={} "
      "max_latency_ms={} bystander_p99_us={} recovery_ms={}\n",
      result.commits_per_second, result.attempts_per_commit, result.dependency_waits_per_commit,
      result.timeout_count, result.max_latency / 1ms, result.bystander_latency / 1us,
      result.recovery_time / 1ms);
}
