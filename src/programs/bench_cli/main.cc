// The `minitx-bench` program, which `minitx bench` runs.
#include "bench_cli/bench_command.h"
#include "cli/logging.h"
#include "cli/program.h"

int main(int argument_count, char** arguments) {
  minitx::cli::log_to_stderr();
  CLI::App app("Measure a cluster, checking every answer", "minitx bench");
  minitx::cli::register_benchmarks(app);
  return minitx::cli::run_command_line(app, argument_count, arguments);
}
