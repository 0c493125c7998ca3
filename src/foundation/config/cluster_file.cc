#include "config/cluster_file.h"

#include <fmt/format.h>

#include <filesystem>

#include "base/errors.h"
#include "config/cluster_process.h"
#include "config/files.h"
#include "config/text.h"
#include "config/toml_text.h"
#include "config/units.h"

namespace minitx {
namespace {

template <typename Value>
std::string format_setting(std::string_view key, const Value& value) {
  if constexpr (std::is_same_v<Value, Duration>) {
    return fmt::format("{} = \"{}\"\n", key, format_duration(value));
  } else {
    return is_size_setting(key) ? fmt::format("{} = \"{}\"\n", key, format_size(value))
                                : fmt::format("{} = {}\n", key, value);
  }
}

template <typename Value>
std::string format_setting(std::string_view key, const std::optional<Value>& value) {
  return value ? format_setting(key, *value) : "";
}

std::vector<std::string> format_settings(const Settings& settings) {
  std::vector<std::string> lines;
  visit_settings(settings, [&](std::string_view key, const auto& field) {
    lines.push_back(format_setting(key, field));
  });
  return lines;
}

}  // namespace

std::string format_cluster_config(const ClusterConfig& config, const std::string& path) {
  const std::filesystem::path directory = get_parent_directory(path);
  std::string text = fmt::format(
      "# A minitx cluster. Relative paths start at the directory of this file.\n"
      "version = {}\ncluster_id = \"{:016x}\"\n",
      kClusterFileVersion, config.cluster_id);
  if (config.restored_node_count > 0) {
    text += fmt::format("restored_node_count = {}\n", config.restored_node_count);
  }
  if (!config.credentials_directory.empty()) {
    text += fmt::format("credentials_directory = {}\n",
                        quote_path(config.credentials_directory, directory));
  }
  if (!config.etcd_endpoints.empty()) {
    text += "etcd_endpoints = [\n";
    for (const std::string& endpoint : config.etcd_endpoints) {
      text += fmt::format("  {},\n", quote_string(endpoint));
    }
    text += "]\n";
  }
  text += fmt::format("managers = {}\n\n[settings]\n", format_managers(config.managers, directory));
  const std::vector<std::string> settings = format_settings(config.settings);
  const std::vector<std::string> defaults = format_settings({});
  for (size_t index = 0; index < settings.size(); ++index) {
    if (settings[index] != defaults[index]) text += settings[index];
  }
  for (size_t node_id = 0; node_id < config.nodes.size(); ++node_id) {
    text += format_node_table(node_id, config.nodes[node_id], directory);
  }
  return text;
}

std::string resolve_cluster_file(const std::string& path) {
  std::error_code ignored;
  std::filesystem::path file = make_absolute_path(path);
  if (std::filesystem::exists(file, ignored) ? std::filesystem::is_directory(file, ignored)
                                             : file.extension() != ".toml") {
    file /= kClusterFileName;
  }
  return file;
}

StatusOr<ClusterConfig> load_cluster_config(const std::string& path) {
  const std::string file = resolve_cluster_file(path);
  uid_t owner_id = 0;
  MINITX_ASSIGN_OR_RETURN(std::string bytes, read_file(file, &owner_id));
  const StatusOr<std::string> text = decode_text(std::move(bytes), file);
  if (!text.ok()) return text.status();
  StatusOr<ClusterConfig> config = parse_cluster_config(*text, file);
  if (config.ok()) config->owner_id = owner_id;
  return config;
}

Status save_cluster_config(const ClusterConfig& config, const std::string& path) {
  const std::string file = resolve_cluster_file(path);
  MINITX_RETURN_IF_ERROR(validate_cluster_config(config, file));
  return replace_file(file, format_cluster_config(config, file));
}

Status validate_cluster_config(const ClusterConfig& config, const std::string& path) {
  const std::filesystem::path directory = get_parent_directory(path);
  std::vector<std::string> values = {get_stored_path(config.credentials_directory, directory)};
  for (const ClusterProcess& process : list_processes(config)) {
    values.push_back(get_stored_path(process.data_directory, directory));
    if (process.node_id)
      values.push_back(config.nodes[*process.node_id].replicas[process.index].zone);
  }
  for (const std::string& value : values) {
    if (is_utf8(value)) continue;
    return make_error(StatusCode::kInvalidArgument,
                      "\"{}\" is not UTF-8, so cluster.toml cannot store it", escape_text(value));
  }
  return parse_cluster_config(format_cluster_config(config, path), path).status();
}

Status validate_node_size(uint64_t size_bytes) {
  if (size_bytes > 0 && size_bytes <= kMaxNodeBytes && size_bytes % kNodeSizeAlignment == 0) {
    return {};
  }
  return make_error(StatusCode::kInvalidArgument,
                    "invalid node size {}: expected a multiple of {} up to {}, such as 64MiB",
                    format_size(size_bytes), format_size(kNodeSizeAlignment),
                    format_size(kMaxNodeBytes));
}

}  // namespace minitx
