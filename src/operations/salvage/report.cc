#include "salvage/report.h"

#include <fmt/format.h>

#include <nlohmann/json.hpp>

#include "config/address.h"
#include "config/text.h"

namespace minitx {
namespace {

using Json = nlohmann::ordered_json;

std::string_view get_doubt_name(AttemptDoubt kind) {
  switch (kind) {
    case AttemptDoubt::kPartial:
      return "partial";
    case AttemptDoubt::kMissingDependency:
      return "missing_dependency";
    case AttemptDoubt::kUndecided:
      break;
  }
  return "undecided";
}

std::string format_ranges(std::string_view label, std::span<const NodeRange> ranges) {
  std::string text;
  for (const NodeRange& range : ranges) {
    text += fmt::format("  {}: node_id={} offset={} length={}\n", label, range.node_id,
                        range.offset, range.length);
  }
  return text;
}

Json convert_ranges(std::span<const NodeRange> ranges) {
  Json list = Json::array();
  for (const NodeRange& range : ranges) {
    list.push_back(
        {{"node_id", range.node_id}, {"offset", range.offset}, {"length", range.length}});
  }
  return list;
}

}  // namespace

std::set<std::string> list_hosts(std::span<const std::string> addresses) {
  std::set<std::string> hosts;
  for (const std::string& address : addresses) hosts.insert(get_address_host(address));
  return hosts;
}

std::string format_text_report(const SalvagePlan& plan) {
  std::string text;
  for (const AttemptReport& attempt : plan.attempts) {
    text += fmt::format("update {:016x}:{} is {}, and {}", attempt.attempt_id.client_id,
                        attempt.attempt_id.sequence, get_doubt_name(attempt.kind),
                        attempt.is_applied ? "applied" : "omitted");
    if (!attempt.missing_node_ids.empty()) {
      text += fmt::format(": missing_node_ids={}", fmt::join(attempt.missing_node_ids, ","));
    }
    text += "\n" + format_ranges("range", attempt.ranges);
  }
  for (const SourceReport& source : plan.sources) {
    if (source.problem.empty()) continue;
    text += escape_text(fmt::format("source {}: {}", source.address, source.problem)) + "\n";
  }
  if (!plan.destroyed_addresses.empty()) {
    text += fmt::format(
        "if one of these hosts returns, run `minitx salvage cutover` there before its servers "
        "start: {}\n",
        escape_text(fmt::format("{}", fmt::join(list_hosts(plan.destroyed_addresses), ","))));
  }
  size_t incomplete_count = 0;
  for (const NodePlan& node : plan.nodes) {
    for (const ChunkRepair& repair : node.repairs) {
      text += escape_text(fmt::format("node {} gets its damaged chunks from {}", node.node_id,
                                      repair.source_address)) +
              "\n";
    }
    if (node.is_complete()) continue;
    ++incomplete_count;
    text += fmt::format("node {} is incomplete: source={}\n", node.node_id,
                        node.source_address.empty() ? "none" : escape_text(node.source_address));
    for (const std::string& problem : node.problems) text += "  " + escape_text(problem) + "\n";
    text += format_ranges("damaged range", node.damaged_ranges);
  }
  if (plan.is_lossless()) return text + "every node is complete, and every update is decided\n";
  return text + fmt::format("incomplete nodes: {} of {}; doubtful updates: {}\n", incomplete_count,
                            plan.nodes.size(), plan.attempts.size());
}

std::string format_json_report(const SalvagePlan& plan) {
  Json report = {{"cluster_id", fmt::format("{:016x}", plan.cluster_id)},
                 {"is_lossless", plan.is_lossless()},
                 {"nodes", Json::array()},
                 {"attempts", Json::array()},
                 {"sources", Json::array()},
                 {"destroyed_hosts", list_hosts(plan.destroyed_addresses)}};
  for (const NodePlan& node : plan.nodes) {
    Json repairs = Json::array();
    for (const ChunkRepair& repair : node.repairs) {
      repairs.push_back(
          {{"source", repair.source_address}, {"ranges", convert_ranges(repair.ranges)}});
    }
    report["nodes"].push_back(
        {{"node_id", node.node_id},
         {"is_complete", node.is_complete()},
         {"source", node.source_address.empty() ? Json() : Json(node.source_address)},
         {"last_lsn", fmt::format("{:#x}", node.last_lsn)},
         {"undone_commit_count", node.undone_commit_lsns.size()},
         {"committed_vote_count", node.committed_votes.size()},
         {"problems", node.problems},
         {"damaged_ranges", convert_ranges(node.damaged_ranges)},
         {"repairs", repairs}});
  }
  for (const AttemptReport& attempt : plan.attempts) {
    report["attempts"].push_back(
        {{"client_id", fmt::format("{:016x}", attempt.attempt_id.client_id)},
         {"sequence", attempt.attempt_id.sequence},
         {"kind", get_doubt_name(attempt.kind)},
         {"is_applied", attempt.is_applied},
         {"missing_node_ids", attempt.missing_node_ids},
         {"ranges", convert_ranges(attempt.ranges)}});
  }
  for (const SourceReport& source : plan.sources) {
    report["sources"].push_back({{"address", source.address}, {"problem", source.problem}});
  }
  return report.dump(2, ' ', false, Json::error_handler_t::replace) + "\n";
}

}  // namespace minitx
