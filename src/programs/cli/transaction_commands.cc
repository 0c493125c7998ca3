// minitx read, write and exec: one minitransaction from the shell.
#include <absl/strings/ascii.h>
#include <absl/strings/escaping.h>
#include <absl/strings/match.h>
#include <absl/strings/str_join.h>
#include <absl/strings/str_split.h>
#include <fmt/format.h>

#include <algorithm>
#include <csignal>
#include <nlohmann/json.hpp>

#include "base/errors.h"
#include "cli/commands.h"
#include "cli/item_parser.h"
#include "config/files.h"
#include "config/text.h"
#include "minitx/client.h"
#include "protocol/item_validation.h"

namespace minitx::cli {
namespace {

constexpr const char* kDataHelp =
    "DATA is text, text:TEXT, hex:DIGITS, u8:N to u64:N (little-endian), zeros:LENGTH, file:PATH,\n"
    "or - for the standard input. Numbers are decimal, 0x hexadecimal, or sizes such as 4KiB.";
constexpr const char* kItemHelp = R"(Each item is one argument, or one line of --file:
  compare  NODE OFFSET DATA [mask=DATA]
  read     NODE OFFSET LENGTH
  write    NODE OFFSET DATA [mask=DATA] [reference=allocate:N,result:N,offset:N,width:N,base:N,scale:N]
  add      NODE OFFSET DELTA
  maximize NODE OFFSET VALUE
  allocate NODE OFFSET LENGTH [count=N]
  read-indirect NODE LENGTH pointer=read:N,offset:N,mask:N,base:N,scale:N [pointer=...]
The exit code is 3 if a compare or an allocation failed, 4 if the outcome is unknown, and 5 if
an update committed but its result could not be printed.
)";

struct TransactionOptions {
  std::string cluster_file;
  // The arguments of `read` and `write`.
  std::string node_id;
  std::string offset;
  std::string operand;
  std::optional<std::string> mask;
  // The arguments of `exec`.
  std::vector<std::string> items;
  std::string item_file;

  ExecuteOptions execution;
  bool prints_json = false;
  bool prints_raw = false;
};

std::string format_json(const TransactionResult& result) {
  using Json = nlohmann::ordered_json;
  Json output = {
      {"committed", result.committed},    {"durable", result.durable},
      {"reads", Json::array()},           {"allocations", result.allocations},
      {"failed_compares", Json::array()}, {"failed_allocations", result.failed_allocations}};
  for (const Bytes& bytes : result.reads) output["reads"].push_back(absl::BytesToHexString(bytes));
  for (const FailedCompare& compare : result.failed_compares) {
    output["failed_compares"].push_back(
        {{"index", compare.index}, {"actual", absl::BytesToHexString(compare.actual)}});
  }
  return output.dump() + "\n";
}

std::string format_text(const TransactionResult& result) {
  std::string text = result.committed ? "committed\n" : "not committed\n";
  for (size_t index = 0; index < result.reads.size(); ++index) {
    text += fmt::format("read {}: hex:{}\n", index, absl::BytesToHexString(result.reads[index]));
  }
  for (size_t index = 0; index < result.allocations.size(); ++index) {
    text += fmt::format("allocate {}: {}\n", index, fmt::join(result.allocations[index], " "));
  }
  for (const FailedCompare& compare : result.failed_compares) {
    text += fmt::format("compare {} failed: actual hex:{}\n", compare.index,
                        absl::BytesToHexString(compare.actual));
  }
  for (const uint32_t index : result.failed_allocations) {
    text += fmt::format("allocate {} failed: too few clear bits\n", index);
  }
  return text;
}

std::string format_first_read(const TransactionResult& result) {
  return absl::BytesToHexString(result.reads.front()) + "\n";
}

// The process must not exit before this, or nobody would get the rollback notice.
Status confirm_early_result(Session& session, Duration timeout) {
  const Status status = session.wait_until_durable(timeout);
  if (status.ok()) return {};
  if (const std::optional<RollbackNotice> notice = session.get_rollback_notice()) {
    return make_error(StatusCode::kRollback,
                      "a crash rolled back the printed result: failure_epoch={}",
                      notice->failure_epoch);
  }
  return make_error(StatusCode::kOutcomeUnknown,
                    "a crash can still roll back the printed result: {}", status.message());
}

Status execute_and_print(const Minitransaction& transaction, const TransactionOptions& options,
                         std::string (*format_default)(const TransactionResult&)) {
  const bool is_update =
      std::ranges::any_of(transaction.get_items(), is_modification, &Minitransaction::Item::kind);
  if (is_update) std::signal(SIGPIPE, SIG_IGN);  // The exit code must tell the outcome.
  MINITX_ASSIGN_OR_RETURN(
      const auto client,
      Client::connect(options.cluster_file, {.connect_timeout = options.execution.timeout,
                                             .use_background_thread = false}));
  const std::unique_ptr<Session> session = client->create_session();
  const TransactionResult result = session->execute(transaction, options.execution);
  MINITX_RETURN_IF_ERROR(result.status);
  const std::string output = options.prints_json  ? format_json(result)
                             : options.prints_raw ? absl::StrJoin(result.reads, "")
                                                  : format_default(result);
  ExitCode exit_code = result.committed ? ExitCode::kSuccess : ExitCode::kNotCommitted;
  Status output_status;
  if (!is_update || !result.committed) {
    output_status = write_output(output);
  } else if (!write_commit_output(output)) {
    exit_code = ExitCode::kResultNotPrinted;
  }
  if (!result.durable) {
    MINITX_RETURN_IF_ERROR(confirm_early_result(*session, options.execution.timeout));
  }
  if (exit_code != ExitCode::kSuccess) exit_with_code(exit_code);
  return output_status;
}

// Any failure before the execution, such as a missing file, is one of the arguments.
Status make_invalid_argument(const Status& error) {
  return {StatusCode::kInvalidArgument, error.message()};
}

Status run_single_item(const std::string& kind, const TransactionOptions& options) {
  std::vector<std::string> words = {kind, options.node_id, options.offset, options.operand};
  if (options.mask) words.push_back("mask=" + *options.mask);
  Minitransaction transaction;
  if (const Status status = append_item(words, transaction); !status.ok()) {
    return make_invalid_argument(status);
  }
  return execute_and_print(transaction, options, kind == "read" ? format_first_read : format_text);
}

bool is_comment(const std::string& line) {
  return absl::StartsWith(absl::StripLeadingAsciiWhitespace(line), "#");
}

// An editor or a terminal may show the text after a control character as a line of its own.
Status check_comment(const std::string& line) {
  for (const char character : line) {
    if (!absl::ascii_iscntrl(character) || absl::ascii_isspace(character)) continue;
    return make_error(StatusCode::kInvalidArgument, "the comment has the control character {:#04x}",
                      static_cast<int>(character));
  }
  return {};
}

Status append_line(const std::string& line, Minitransaction& transaction) {
  if (is_comment(line)) return check_comment(line);
  if (absl::StripLeadingAsciiWhitespace(line).empty()) return {};
  MINITX_ASSIGN_OR_RETURN(const auto words, split_words(line));
  return append_item(words, transaction);
}

StatusOr<std::vector<std::string>> list_item_lines(const TransactionOptions& options) {
  std::vector<std::string> lines;
  const auto append_lines = [&](std::string_view text) {
    for (const auto line : absl::StrSplit(absl::string_view(text.data(), text.size()), '\n'))
      lines.emplace_back(line);
  };
  for (const std::string& item : options.items) {
    // A quoted word of an argument may contain a line break, but a comment ends at one.
    is_comment(item) ? append_lines(normalize_line_breaks(item)) : lines.push_back(item);
  }
  if (options.item_file.empty()) return lines;
  const bool is_standard_input = options.item_file == "-";
  MINITX_ASSIGN_OR_RETURN(std::string text,
                          is_standard_input ? read_standard_input() : read_file(options.item_file));
  MINITX_ASSIGN_OR_RETURN(
      text,
      decode_text(std::move(text), is_standard_input ? "the standard input" : options.item_file));
  append_lines(strip_byte_order_mark(text));
  return lines;
}

Status run_exec(const TransactionOptions& options) {
  const StatusOr<std::vector<std::string>> listed_lines = list_item_lines(options);
  if (!listed_lines.ok()) return make_invalid_argument(listed_lines.status());
  const std::vector<std::string>& lines = *listed_lines;
  Minitransaction transaction;
  for (size_t index = 0; index < lines.size(); ++index) {
    if (const Status status = append_line(lines[index], transaction); !status.ok()) {
      return make_error(StatusCode::kInvalidArgument, "{} {} ({:.60}): {}",
                        options.item_file.empty() ? "item" : "line", index + 1, lines[index],
                        status.message());
    }
  }
  if (transaction.get_items().empty()) {
    return {StatusCode::kInvalidArgument, "no item is given; see `minitx exec --help`"};
  }
  return execute_and_print(transaction, options, format_text);
}

CLI::App& add_transaction_command(CLI::App& app, const std::string& name,
                                  const std::string& description, TransactionOptions& options) {
  CLI::App& command = *app.add_subcommand(name, description);
  add_cluster_option(command, options.cluster_file);
  if (name != "exec") {
    command.add_option("node", options.node_id, "Node id")->required();
    command.add_option("offset", options.offset, "Byte offset in the node")->required();
  }
  add_execute_options(command, options.execution,
                      "Limit on each of connecting, executing and becoming durable");
  CLI::Option* json = command.add_flag("--json", options.prints_json, "Print the result as JSON");
  if (name != "write") {
    command.add_flag("--raw", options.prints_raw, "Print only the bytes read")->excludes(json);
  }
  return command;
}

}  // namespace

void register_transaction_commands(CLI::App& app) {
  auto options = std::make_shared<TransactionOptions>();

  CLI::App& read = add_transaction_command(app, "read", "Print bytes in hexadecimal", *options);
  read.add_option("length", options->operand, "Number of bytes")->required();
  set_action(read, [options] { return run_single_item("read", *options); });

  CLI::App& write = add_transaction_command(app, "write", "Write bytes", *options);
  write.add_option("data", options->operand, "The bytes")->type_name("DATA")->required();
  write.add_option("--mask", options->mask, "Write only these bits")->type_name("DATA");
  write.footer(kDataHelp);
  set_action(write, [options] { return run_single_item("write", *options); });

  CLI::App& exec = add_transaction_command(app, "exec", "Execute a minitransaction", *options);
  CLI::Option* items = exec.add_option("items", options->items, "Such as \"read 0 4096 8\"");
  exec.add_option("--file", options->item_file, "Read the items from a file, or - for stdin")
      ->excludes(items);
  exec.footer(std::string(kItemHelp) + kDataHelp);
  set_action(exec, [options] { return run_exec(*options); });
}

}  // namespace minitx::cli
