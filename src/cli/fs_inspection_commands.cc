// minitx fs usage and locate, which change nothing.
#include <fmt/core.h>

#include <nlohmann/json.hpp>

#include "base/durations.h"
#include "base/errors.h"
#include "cli/commands.h"
#include "config/text.h"
#include "fs/address_lookup.h"
#include "fs/status.h"
#include "fs/usage.h"
#include "minitx/fs/file_system.h"

namespace minitx::cli {
namespace {

struct InspectionOptions {
  std::string cluster_file;
  bool prints_json = false;
  NodeId node_id = 0;
  uint64_t offset = 0;
  Duration timeout = std::chrono::seconds(30);
};

using Inspection = Status(const InspectionOptions&, Client&, fs::FileSystem&);

Status run_inspection(const InspectionOptions& options, Inspection inspect) {
  MINITX_ASSIGN_OR_RETURN(const auto client,
                          Client::connect(options.cluster_file, {.use_background_thread = false}));
  MINITX_ASSIGN_OR_RETURN(const auto file_system,
                          make_status_or(fs::FileSystem::open(
                              *client, {.use_background_thread = false, .is_read_only = true})));
  return inspect(options, *client, *file_system);
}

std::string format_usage_table(std::span<const fs::NodeUsage> nodes) {
  std::string text = fmt::format("{:>6}", "NODE");
  for (const char* name : {"INODES", "CELLS", "BLOCKS", "STATES"}) {
    text += fmt::format(" {:>13} {:>5}", fmt::format("FREE {}", name), "USED");
  }
  const auto add_row = [&](const std::string& name, const fs::NodeUsage& usage) {
    text += fmt::format("\n{:>6}", name);
    for (const fs::TableUsage& table : usage.tables) {
      if (!usage.has_answered || table.unit_count == 0) {
        text += fmt::format(" {:>13} {:>5}", "-", "-");
        continue;
      }
      // Rounded up, as by df.
      text += fmt::format(" {:>13} {:>4}%", table.free_count,
                          100 - table.free_count * 100 / table.unit_count);
    }
  };
  fs::NodeUsage total;
  for (NodeId node_id = 0; node_id < nodes.size(); ++node_id) {
    add_row(std::to_string(node_id), nodes[node_id]);
    total.has_answered &= nodes[node_id].has_answered;
    for (const fs::Table table : fs::kTables) {
      total[table].unit_count += nodes[node_id][table].unit_count;
      total[table].free_count += nodes[node_id][table].free_count;
    }
  }
  add_row("all", total);
  return text + "\n";
}

std::string format_usage_json(std::span<const fs::NodeUsage> nodes) {
  nlohmann::ordered_json entries = nlohmann::json::array();
  for (NodeId node_id = 0; node_id < nodes.size(); ++node_id) {
    const fs::NodeUsage& usage = nodes[node_id];
    nlohmann::ordered_json entry = {{"node_id", node_id}, {"available", usage.has_answered}};
    for (const fs::Table table : fs::kTables) {
      const std::string name = fs::get_unit_name(table);
      entry[name + "_count"] = usage[table].unit_count;
      if (usage.has_answered) entry["free_" + name + "_count"] = usage[table].free_count;
    }
    entries.push_back(std::move(entry));
  }
  return nlohmann::ordered_json{{"nodes", std::move(entries)}}.dump() + "\n";
}

Status print_usage(const InspectionOptions& options, Client& /*client*/,
                   fs::FileSystem& file_system) {
  MINITX_ASSIGN_OR_RETURN(
      const auto nodes,
      make_status_or(file_system.wait(read_node_usage(file_system.get_volume(), fs::kTables))));
  MINITX_RETURN_IF_ERROR(
      write_output(options.prints_json ? format_usage_json(nodes) : format_usage_table(nodes)));
  const auto silent_node = std::ranges::find(nodes, false, &fs::NodeUsage::has_answered);
  if (silent_node == nodes.end()) return {};
  return make_error(StatusCode::kUnavailable, "a node did not answer: node_id={}",
                    silent_node - nodes.begin());
}

Status print_location(const InspectionOptions& options, Client& client,
                      fs::FileSystem& file_system) {
  MINITX_ASSIGN_OR_RETURN(const uint64_t size_bytes, client.get_node_size(options.node_id));
  if (options.offset >= size_bytes) {
    return make_error(StatusCode::kInvalidArgument,
                      "offset out of range: node_id={} offset={} address_space_bytes={}",
                      options.node_id, options.offset, size_bytes);
  }
  MINITX_ASSIGN_OR_RETURN(
      const std::string description,
      make_status_or(file_system.wait(describe_address(
          file_system.get_volume(), fs::make_address(options.node_id, options.offset),
          fs::Deadline::clock::now() + clamp_timeout(options.timeout)))));
  return write_output(escape_text(description) + "\n");
}

}  // namespace

void register_fs_inspection_commands(CLI::App& parent) {
  auto options = std::make_shared<InspectionOptions>();

  CLI::App& usage = *parent.add_subcommand("usage", "Show the free space of each node");
  add_cluster_option(usage, options->cluster_file);
  usage.add_flag("--json", options->prints_json, "Print JSON");
  set_action(usage, [options] { return run_inspection(*options, print_usage); });

  CLI::App& locate =
      *parent.add_subcommand("locate", "Name the inode or bitmap at an address, as from `top`");
  add_cluster_option(locate, options->cluster_file);
  locate.add_option("node", options->node_id, "Node id")->required();
  add_size_option(locate, "offset", options->offset, "Offset in the node")->required();
  add_duration_option(locate, "--timeout", options->timeout, "Limit on the search for the owner");
  set_action(locate, [options] { return run_inspection(*options, print_location); });
}

}  // namespace minitx::cli
