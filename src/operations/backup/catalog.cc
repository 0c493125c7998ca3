#include "backup/catalog.h"

#include <xxhash.h>

#include <nlohmann/json.hpp>

#include "base/errors.h"
#include "config/files.h"

namespace minitx {

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(AttemptId, client_id, sequence)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(CatalogVote, attempt_id, is_committed)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(CatalogNode, size_bytes, last_lsn, open_votes)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Catalog, cluster_id, failure_epoch, time, nodes)

namespace {

constexpr int kCatalogVersion = 2;
constexpr int kVersionWithoutOutcomes = 1;

std::string get_catalog_path(const std::string& backup_directory) {
  return backup_directory + "/backup.json";
}

}  // namespace

std::string get_node_directory(const std::string& backup_directory, NodeId node_id) {
  return fmt::format("{}/node-{}", backup_directory, node_id);
}

uint64_t compute_backup_id(const Catalog& catalog) {
  nlohmann::json json = catalog;
  // Only a salvage has failure epoch 0. Its LSNs are hashes of the plan, and its time differs if
  // the same plan is made again.
  if (catalog.failure_epoch == 0) json.erase("time");
  const std::string text = json.dump();
  return XXH3_64bits(text.data(), text.size()) | 1;
}

Status save_catalog(const Catalog& catalog, const std::string& backup_directory) {
  nlohmann::json json = catalog;
  json["version"] = kCatalogVersion;
  return replace_file(get_catalog_path(backup_directory), json.dump(2) + "\n");
}

StatusOr<Catalog> load_catalog(const std::string& backup_directory) {
  const std::string path = get_catalog_path(backup_directory);
  const StatusOr<std::string> text = read_file(path);
  if (!text.ok()) {
    return make_error(text.status().code(), "{} is not a complete backup: {}", backup_directory,
                      text.status().message());
  }
  try {
    nlohmann::json json = nlohmann::json::parse(*text);
    const bool has_vote_outcomes = json.at("version") == kCatalogVersion;
    if (json.at("version") == kVersionWithoutOutcomes) {
      for (nlohmann::json& node : json.at("nodes")) node["open_votes"] = nlohmann::json::array();
    } else if (!has_vote_outcomes) {
      return make_error(StatusCode::kFailedPrecondition,
                        "unsupported backup format: path={} version={} max_supported_version={}",
                        path, json.at("version").dump(), kCatalogVersion);
    }
    // The library would convert these to unsigned fields silently.
    for (const nlohmann::json& value : json.flatten()) {
      if (value.is_number() && !value.is_number_unsigned()) {
        return make_error(StatusCode::kCorruption, "{} is malformed: {} is not an unsigned integer",
                          path, value.dump());
      }
    }
    auto catalog = json.get<Catalog>();
    catalog.has_vote_outcomes = has_vote_outcomes;
    if (!catalog.nodes.empty()) return catalog;
    return make_error(StatusCode::kCorruption, "{} lists no node", path);
  } catch (const nlohmann::json::exception& error) {
    return make_error(StatusCode::kCorruption, "{} is malformed: {}", path, error.what());
  }
}

}  // namespace minitx
