// What the subcommands of `minitx` share. A command file defines one function of cli/commands.h:
//
//   void register_example_command(CLI::App& app) {
//     auto options = std::make_shared<ExampleOptions>();
//     CLI::App& command = *app.add_subcommand("example", "Description");
//     add_cluster_option(command, options->cluster_file);
//     set_action(command, [options] { return run_example(*options); });
//   }
#pragma once

#include <CLI/CLI.hpp>
#include <cstdint>
#include <functional>
#include <string>

#include "minitx/minitransaction.h"
#include "minitx/status.h"
#include "minitx/types.h"

namespace minitx::cli {

enum class ExitCode : uint8_t {
  kSuccess = 0,
  kFailure = 1,
  kInvalidArgument = 2,
  kNotCommitted = 3,  // A compare or an allocation failed.
  kOutcomeUnknown = 4,
  kResultNotPrinted = 5,  // An update committed, but the standard output failed.
};

// Runs `action` after parsing. An error is printed to stderr and sets the exit code.
void set_action(CLI::App& command, std::function<Status()> action);
// Ends an action without a message, unwinding the stack.
[[noreturn]] void exit_with_code(ExitCode code);
// Writes `text` to stdout and flushes it.
Status write_output(std::string_view text);
// Writes the result of a committed update. Returns false, after a message, if that fails; the exit
// code must then be kResultNotPrinted, because after kFailure a script may repeat the update.
[[nodiscard]] bool write_commit_output(std::string_view text);
// Writes `line` and a line break to stderr. Unlike fmt::print, it ignores a failure.
void write_diagnostic(const std::string& line);

// Call once every command is registered. Makes each option refuse an empty value and read integers
// as decimal, and each environment variable apply only to the command that runs.
void configure_options(CLI::App& app);

// Adds the required option --cluster, whose default is $MINITX_CLUSTER.
CLI::Option* add_cluster_option(CLI::App& command, std::string& cluster_file);
// These functions show the variable's initial value, unless it is zero, as the default.
CLI::Option* add_size_option(CLI::App& command, const std::string& name, uint64_t& size_bytes,
                             const std::string& description);
CLI::Option* add_duration_option(CLI::App& command, const std::string& name, Duration& duration,
                                 const std::string& description);
// Adds --ack, and --timeout, which must be positive.
void add_execute_options(CLI::App& command, ExecuteOptions& options,
                         const std::string& timeout_description);

}  // namespace minitx::cli
