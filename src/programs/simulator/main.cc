// The program minitx_simulator; see docs/simulator.md.
#include <fmt/core.h>

#include <CLI/CLI.hpp>

#include "simulator/rule_names.h"
#include "simulator/seed_search.h"

namespace {

namespace simulator = minitx::simulator;

void print_result(const simulator::SearchResult& result) {
  for (const auto& failure : result.failures) {
    fmt::print("seed={} {}\n", failure.seed, failure.message);
  }
  const simulator::SimulationCounters& counters = result.counters;
  fmt::print(
      "seed_count={} failure_count={} operation_count={} commit_count={} rollback_count={} "
      "crash_count={} message_count={} restore_count={} resumed_node_count={} "
      "sole_survivor_count={} lossless_salvage_count={} lossy_salvage_count={}\n",
      result.run_count, result.failures.size(), counters.operation_count, counters.commit_count,
      counters.rollback_count, counters.crash_count, counters.message_count, counters.restore_count,
      counters.resumed_node_count, counters.sole_survivor_count, counters.lossless_salvage_count,
      counters.lossy_salvage_count);
}

}  // namespace

int main(int argc, char** argv) {
  CLI::App app("Runs minitx under simulated faults. Exits with 1 if a seed fails.");
  simulator::SearchOptions options;
  std::string rule_name;
  std::string profile_name;
  app.option_defaults()->always_capture_default();
  auto* seeds = app.add_option("--seeds", options.seed_count, "Number of consecutive seeds")
                    ->check(CLI::PositiveNumber);
  auto* first_seed = app.add_option("--first-seed", options.first_seed, "First of those seeds");
  app.add_option("--seed", options.first_seed, "Run only this seed")->excludes(seeds, first_seed);
  app.add_option("--jobs", options.job_count, "Worker processes")->check(CLI::Range(1, 1024));
  app.add_option("--max-failures", options.max_failure_count, "Stop after this many failed seeds")
      ->check(CLI::Range(1, 100000));
  app.add_option("--disable-rule", rule_name, "Run without one safety rule")
      ->check(CLI::IsMember(simulator::kSafetyRulesByName));
  app.add_option("--profile", profile_name, "Aim every seed at one part of the protocol")
      ->check(CLI::IsMember(simulator::get_profiles()));
  app.add_flag("--trace", options.simulation.is_tracing, "Print every event of one seed")
      ->excludes(seeds);
  CLI11_PARSE(app, argc, argv);
  if (!profile_name.empty())
    options.simulation.profile = simulator::get_profiles().at(profile_name);
  if (!rule_name.empty()) options.disabled_rule = simulator::kSafetyRulesByName.at(rule_name);

  const simulator::SearchResult result = simulator::search_seeds(options);
  print_result(result);
  return result.failures.empty() ? 0 : 1;
}
