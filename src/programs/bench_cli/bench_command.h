// What the subcommands of `minitx bench` share.
#pragma once

#include <functional>
#include <memory>

#include "bench/measurements.h"
#include "cli/command.h"

namespace minitx::cli {

using BenchmarkRunner = std::function<StatusOr<bench::Measurements>(const bench::BenchOptions&)>;
using WorkloadFactory = std::function<std::unique_ptr<bench::Workload>()>;

// Adds a subcommand with the common options. It prints the report, and fails unless every answer
// was right.
CLI::App* add_bench_subcommand(CLI::App& bench, const std::string& name,
                               const std::string& description, BenchmarkRunner run_benchmark);
CLI::App* add_bench_subcommand(CLI::App& bench, const std::string& name,
                               const std::string& description, WorkloadFactory create_workload);

// Runs `workload` in the harness, and meters the cluster's servers on this host.
StatusOr<bench::Measurements> run_workload(bench::Workload& workload,
                                           const bench::BenchOptions& options);

// Adds --clients, --first-client and --total-clients.
void add_client_options(CLI::App& command, bench::BenchOptions& options);

// Accepts a number from `min` to `max`. Unlike CLI::Range, it rejects NaN.
CLI::Validator create_range_validator(double min, double max);

// Adds every subcommand.
void register_benchmarks(CLI::App& bench);
void register_fs_benchmark(CLI::App& bench);
void register_populate_command(CLI::App& bench);
void register_hot_benchmark(CLI::App& bench);

}  // namespace minitx::cli
