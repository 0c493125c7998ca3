#include "cli/fs_usage_command.h"

#include <fmt/core.h>

#include <nlohmann/json.hpp>

#include "base/errors.h"
#include "cli/file_system_access.h"
#include "fs/status.h"
#include "fs/usage.h"

namespace minitx::cli {
namespace {

constexpr uint64_t kSampledGroupCount = 256;
// The index is an fs::Table.
constexpr std::array kJsonNames = {"inode", "cell", "block", "state_record"};

struct UsageOptions {
  std::string cluster_file;
  bool is_exact = false;
  bool prints_json = false;
};

std::string format_row(const std::string& name, const fs::NodeUsage& usage) {
  std::string text = fmt::format("{:>6}", name);
  for (const fs::TableUsage& table : usage.tables) {
    // The percentage is rounded up, as by df.
    text += !usage.is_available || table.unit_count == 0
                ? fmt::format(" {:>13} {:>5}", "-", "-")
                : fmt::format(" {:>13} {:>4}%", table.free_count,
                              100 - table.free_count * 100 / table.unit_count);
  }
  return text + "\n";
}

std::string format_table(const std::vector<fs::NodeUsage>& nodes) {
  std::string text = fmt::format("{:>6}", "NODE");
  for (const char* name : {"FREE INODES", "FREE CELLS", "FREE BLOCKS", "FREE STATES"}) {
    text += fmt::format(" {:>13} {:>5}", name, "USED");
  }
  text += "\n";
  fs::NodeUsage total = {.is_available = true};
  for (NodeId node_id = 0; node_id < nodes.size(); ++node_id) {
    text += format_row(std::to_string(node_id), nodes[node_id]);
    total.is_available &= nodes[node_id].is_available;
    for (size_t index = 0; index < total.tables.size(); ++index) {
      total.tables[index].unit_count += nodes[node_id].tables[index].unit_count;
      total.tables[index].free_count += nodes[node_id].tables[index].free_count;
    }
  }
  return text + format_row("all", total);
}

std::string format_json(const std::vector<fs::NodeUsage>& nodes) {
  nlohmann::ordered_json entries = nlohmann::json::array();
  for (NodeId node_id = 0; node_id < nodes.size(); ++node_id) {
    const fs::NodeUsage& usage = nodes[node_id];
    nlohmann::ordered_json entry = {{"node_id", node_id}, {"available", usage.is_available}};
    for (size_t index = 0; index < kJsonNames.size(); ++index) {
      const std::string key = fmt::format("{}_count", kJsonNames[index]);
      entry[key] = usage.tables[index].unit_count;
      if (usage.is_available) entry["free_" + key] = usage.tables[index].free_count;
    }
    entries.push_back(std::move(entry));
  }
  return nlohmann::ordered_json{{"nodes", std::move(entries)}}.dump() + "\n";
}

Status print_node_usage(const UsageOptions& options, fs::FileSystem& file_system) {
  const uint64_t max_group_count = options.is_exact ? UINT64_MAX : kSampledGroupCount;
  MINITX_ASSIGN_OR_RETURN(
      const auto nodes,
      make_status_or(file_system.wait(read_node_usage(file_system.get_volume(), max_group_count))));
  MINITX_RETURN_IF_ERROR(
      write_output(options.prints_json ? format_json(nodes) : format_table(nodes)));
  const auto node = std::ranges::find(nodes, false, &fs::NodeUsage::is_available);
  if (node == nodes.end()) return {};
  return make_error(StatusCode::kUnavailable, "a node did not answer: node_id={}",
                    node - nodes.begin());
}

}  // namespace

void register_fs_usage_command(CLI::App& parent) {
  auto options = std::make_shared<UsageOptions>();
  CLI::App& command = *parent.add_subcommand("usage", "Print the free space of each node");
  add_cluster_option(command, options->cluster_file);
  command.add_flag("--exact", options->is_exact,
                   "Read all bitmaps of a node above 1 GiB, and not a sample");
  command.add_flag("--json", options->prints_json, "Print JSON");
  set_action(command, [options] {
    return use_file_system(options->cluster_file, std::nullopt,
                           std::bind_front(print_node_usage, *options));
  });
}

}  // namespace minitx::cli
