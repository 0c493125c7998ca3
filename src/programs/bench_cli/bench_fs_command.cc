// minitx bench fs.
#include <numeric>

#include "bench_cli/bench_command.h"
#include "fs_bench/populated/populated_workload.h"
#include "fs_bench/workload.h"

namespace minitx::cli {

void register_fs_benchmark(CLI::App& bench) {
  using fs_bench::Scenario;
  static const std::map<std::string, Scenario> kScenarios = {
      {"mixed", Scenario::kMixed},
      {"populated", Scenario::kPopulated},
      {"job-start", Scenario::kJobStart},
      {"shared-directory", Scenario::kSharedDirectory},
      {"separate-directories", Scenario::kSeparateDirectories}};
  auto options = std::make_shared<fs_bench::FsOptions>();
  CLI::App& command =
      *add_bench_subcommand(bench, "fs", "Update file-system metadata; formats an empty cluster",
                            [options] { return fs_bench::create_workload(*options); });
  command
      .add_option_function<std::string>(
          "--scenario",
          [options](const std::string& name) {
            options->scenario = kScenarios.at(name);
            // The value of --read-ratio is stored later, because that option is declared later.
            if (options->scenario == Scenario::kPopulated) {
              options->reads_per_update = fs_bench::kPopulatedReadsPerUpdate;
            }
          },
          "The directory scenarios only create and unlink files, on node 0; job-start begins with "
          "cold clients; populated needs `bench populate`")
      ->check(CLI::IsMember(kScenarios))
      ->default_str("mixed");
  command
      .add_option("--read-ratio", options->reads_per_update,
                  "Reads per update; default: 0, or 4 if populated")
      ->check(create_range_validator(0, 1000));
  const auto store_node_mix = [options](const std::vector<double>& weights) {
    if (weights.size() != options->node_mix.size()) {
      throw CLI::ValidationError("--node-mix", "expected three weights, such as 70,24,6");
    }
    if (std::accumulate(weights.begin(), weights.end(), 0.0) <= 0) {
      throw CLI::ValidationError("--node-mix", "expected a positive weight");
    }
    std::copy(weights.begin(), weights.end(), options->node_mix.begin());
  };
  command
      .add_option_function<std::vector<double>>("--node-mix", store_node_mix,
                                                "Weights of updates on 1, 2, and 3 or more nodes")
      ->delimiter(',')
      ->check(create_range_validator(0, 100))
      ->default_str("70,24,6");
  command
      .add_option("--zipf", options->zipf_exponent, "Skew of directories and bitmaps; 0 is uniform")
      ->check(create_range_validator(0, 10))
      ->capture_default_str();
  command
      .add_option("--directories-per-node", options->directories_per_node,
                  "Directories on each node")
      ->check(CLI::Range(1, 4096))
      ->capture_default_str();
  command.add_option("--files-per-client", options->files_per_client, "Default: 16 to 256")
      ->check(CLI::Range(1, 1 << 16));
  command
      .add_option("--reserve-factor", options->reserve_factor,
                  "Size each directory for this many times its expected entries; 0 lets it grow")
      ->check(create_range_validator(0, 64))
      ->capture_default_str();
  command.add_flag("--creates-only", options->creates_only,
                   "In a directory scenario, never unlink");
  add_size_option(command, "--pool-size", options->pool_size,
                  "Put the files' blocks into an external pool of this size");
  add_size_option(command, "--pool-block-size", options->pool_block_bytes,
                  "The block size of that pool");
  command.add_option("--journal", options->journal_path,
                     "Record acknowledged updates in this file, for `fs check --journal`");
}

}  // namespace minitx::cli
