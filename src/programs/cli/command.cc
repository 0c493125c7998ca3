#include "cli/command.h"

#include <fmt/core.h>
#include <spdlog/spdlog.h>

#include <algorithm>

#include "config/files.h"
#include "config/text.h"
#include "config/units.h"

namespace minitx::cli {
namespace {

template <typename Value>
CLI::Option* add_parsed_option(CLI::App& command, const std::string& name, Value& value,
                               const std::string& description,
                               StatusOr<Value> (*parse_value)(std::string_view),
                               std::string (*format_value)(Value)) {
  auto store_value = [name, &value, parse_value](const std::string& text) {
    const StatusOr<Value> parsed = parse_value(text);
    if (!parsed.ok()) throw CLI::ValidationError(name, parsed.status().message());
    value = *parsed;
  };
  return command.add_option_function<std::string>(name, store_value, description)
      ->default_str(value == Value{} ? "" : format_value(value));
}

ExitCode get_exit_code(const Status& error) {
  switch (error.code()) {
    case StatusCode::kInvalidArgument:
      return ExitCode::kInvalidArgument;
    case StatusCode::kOutcomeUnknown:
      return ExitCode::kOutcomeUnknown;
    default:
      return ExitCode::kFailure;
  }
}

// CLI11 takes an empty value as an absent option, so `down --node "$UNSET"` would stop every node.
std::string check_not_empty(const std::string& value) {
  return value.empty() ? "the value is empty" : "";
}

// CLI11 reads 010 as 8, and wraps -1 to the largest unsigned value.
std::string normalize_unsigned_integer(std::string& value) {
  if (value.starts_with('-')) return fmt::format("{} is negative", value);
  if (!value.empty() && value.find_first_not_of("0123456789") == std::string::npos) {
    value.erase(0, std::min(value.find_first_not_of('0'), value.size() - 1));
  }
  return "";
}

std::string check_nonzero_duration(const std::string& text) {
  const StatusOr<Duration> duration = parse_duration(text);
  return duration.ok() && *duration == Duration::zero() ? "the duration must be positive" : "";
}

}  // namespace

void configure_options(CLI::App& app) {
  std::vector<std::pair<CLI::Option*, std::string>> environment_names;
  for (CLI::Option* option : app.get_options()) {
    option->check(CLI::Validator(check_not_empty, ""));
    if (option->get_type_name().starts_with("UINT")) {
      option->transform(CLI::Validator(normalize_unsigned_integer, ""));
    }
    environment_names.emplace_back(option, option->get_envname());
    option->envname("");
  }
  // CLI11 reads the environment for every command. Commands share variables, so the default of one
  // would overwrite the argument of another.
  app.preparse_callback([environment_names](size_t) {
    for (const auto& [option, name] : environment_names) option->envname(name);
  });
  for (CLI::App* command : app.get_subcommands({})) configure_options(*command);
}

void set_action(CLI::App& command, std::function<Status()> action) {
  command.callback([action = std::move(action)] {
    Status status = action();
    if (Status flushed = write_output(""); status.ok()) status = std::move(flushed);
    if (status.ok()) return;
    spdlog::default_logger()->flush();
    write_diagnostic("minitx: " + escape_lines(status.message()));
    exit_with_code(get_exit_code(status));
  });
}

void exit_with_code(ExitCode code) { throw CLI::RuntimeError(static_cast<int>(code)); }

Status write_output(std::string_view text) {
  const bool is_written =
      std::fwrite(text.data(), 1, text.size(), stdout) == text.size() && std::fflush(stdout) == 0;
  return is_written ? Status() : make_system_error("write", "the output");
}

bool write_commit_output(std::string_view text) {
  const Status status = write_output(text);
  if (!status.ok()) write_diagnostic("minitx: the update committed, but " + status.message());
  return status.ok();
}

void write_diagnostic(const std::string& line) { std::fprintf(stderr, "%s\n", line.c_str()); }

CLI::Option* add_cluster_option(CLI::App& command, std::string& cluster_file) {
  return command.add_option("--cluster", cluster_file, "cluster.toml, or its directory")
      ->type_name("FILE")
      ->envname("MINITX_CLUSTER")
      ->required();
}

CLI::Option* add_size_option(CLI::App& command, const std::string& name, uint64_t& size_bytes,
                             const std::string& description) {
  return add_parsed_option(command, name, size_bytes, description, parse_size, format_size)
      ->type_name("SIZE");
}

CLI::Option* add_duration_option(CLI::App& command, const std::string& name, Duration& duration,
                                 const std::string& description) {
  return add_parsed_option(command, name, duration, description, parse_duration, format_duration)
      ->type_name("DURATION");
}

void add_execute_options(CLI::App& command, ExecuteOptions& options,
                         const std::string& timeout_description) {
  const auto store_ack = [&options](const std::string& name) {
    options.ack = name == "early" ? Acknowledgment::kEarly : Acknowledgment::kDurable;
  };
  command.add_option_function<std::string>("--ack", store_ack, "Acknowledgment mode")
      ->check(CLI::IsMember({"durable", "early"}))
      ->default_str("durable");
  add_duration_option(command, "--timeout", options.timeout, timeout_description)
      ->check(CLI::Validator(check_nonzero_duration, ""));
}

}  // namespace minitx::cli
