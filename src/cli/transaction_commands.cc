// minitx read, write and exec: one minitransaction from the shell.
#include <absl/strings/ascii.h>
#include <absl/strings/escaping.h>
#include <absl/strings/str_split.h>
#include <fmt/format.h>

#include <nlohmann/json.hpp>

#include "base/errors.h"
#include "cli/commands.h"
#include "cli/item_parser.h"
#include "config/files.h"
#include "minitx/client.h"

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
The exit code is 3 if a compare or an allocation failed, and 4 if the outcome is unknown.
)";

struct TransactionOptions {
  std::string cluster_file;
  // Of `read` and `write`.
  std::string node_id;
  std::string offset;
  std::string operand;
  std::optional<std::string> mask;
  // Of `exec`.
  std::vector<std::string> items;
  std::string item_file;

  std::string ack = "durable";
  Duration timeout = std::chrono::seconds(10);
  bool prints_json = false;
  bool prints_raw = false;
};

void print_json(const TransactionResult& result) {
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
  fmt::print("{}\n", output.dump());
}

void print_text(const TransactionResult& result) {
  fmt::print("{}\n", result.committed ? "committed" : "not committed");
  for (size_t index = 0; index < result.reads.size(); ++index) {
    fmt::print("read {}: hex:{}\n", index, absl::BytesToHexString(result.reads[index]));
  }
  for (size_t index = 0; index < result.allocations.size(); ++index) {
    fmt::print("allocate {}: {}\n", index, fmt::join(result.allocations[index], " "));
  }
  for (const FailedCompare& compare : result.failed_compares) {
    fmt::print("compare {} failed: actual hex:{}\n", compare.index,
               absl::BytesToHexString(compare.actual));
  }
  for (const uint32_t index : result.failed_allocations) {
    fmt::print("allocate {} failed: too few clear bits\n", index);
  }
}

void print_read(const TransactionResult& result) {
  fmt::print("{}\n", absl::BytesToHexString(result.reads.front()));
}

Status execute_and_print(const Minitransaction& transaction, const TransactionOptions& options,
                         void (*print_default)(const TransactionResult&)) {
  MINITX_ASSIGN_OR_RETURN(const auto client,
                          Client::connect(options.cluster_file, {.connect_timeout = options.timeout,
                                                                 .use_background_thread = false}));
  const Acknowledgment ack =
      options.ack == "early" ? Acknowledgment::kEarly : Acknowledgment::kDurable;
  const TransactionResult result =
      client->create_session()->execute(transaction, {ack, options.timeout});
  MINITX_RETURN_IF_ERROR(result.status);
  if (options.prints_json) {
    print_json(result);
  } else if (options.prints_raw) {
    for (const Bytes& bytes : result.reads) fmt::print("{}", bytes);
  } else {
    print_default(result);
  }
  if (!result.committed) exit_with_code(ExitCode::kNotCommitted);
  return {};
}

Status run_single_item(const std::string& kind, const TransactionOptions& options) {
  std::vector<std::string> words = {kind, options.node_id, options.offset, options.operand};
  if (options.mask) words.push_back("mask=" + *options.mask);
  Minitransaction transaction;
  MINITX_RETURN_IF_ERROR(append_item(words, transaction));
  return execute_and_print(transaction, options, kind == "read" ? print_read : print_text);
}

Status append_line(const std::string& line, Minitransaction& transaction) {
  const auto trimmed_line = absl::StripLeadingAsciiWhitespace(line);
  if (trimmed_line.empty() || trimmed_line.front() == '#') return {};
  MINITX_ASSIGN_OR_RETURN(const auto words, split_words(line));
  return append_item(words, transaction);
}

Status run_exec(const TransactionOptions& options) {
  std::vector<std::string> lines = options.items;
  if (!options.item_file.empty()) {
    MINITX_ASSIGN_OR_RETURN(const std::string text,
                            read_file(options.item_file == "-" ? "/dev/stdin" : options.item_file));
    lines = absl::StrSplit(std::string(strip_byte_order_mark(text)), '\n');
  }
  Minitransaction transaction;
  for (size_t index = 0; index < lines.size(); ++index) {
    if (const Status status = append_line(lines[index], transaction); !status.ok()) {
      return make_error(status.code(), "{} {} ({:.60}): {}",
                        options.item_file.empty() ? "item" : "line", index + 1, lines[index],
                        status.message());
    }
  }
  if (transaction.get_items().empty()) {
    return {StatusCode::kInvalidArgument, "no item is given; see `minitx exec --help`"};
  }
  return execute_and_print(transaction, options, print_text);
}

CLI::App& add_transaction_command(CLI::App& app, const std::string& name,
                                  const std::string& description, TransactionOptions& options) {
  CLI::App& command = *app.add_subcommand(name, description);
  add_cluster_option(command, options.cluster_file);
  if (name != "exec") {
    command.add_option("node", options.node_id, "Node id")->required();
    command.add_option("offset", options.offset, "Byte offset in the node")->required();
  }
  command.add_option("--ack", options.ack, "Acknowledgment mode")
      ->check(CLI::IsMember({"durable", "early"}))
      ->capture_default_str();
  add_duration_option(command, "--timeout", options.timeout, "Limit on connecting and executing");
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
