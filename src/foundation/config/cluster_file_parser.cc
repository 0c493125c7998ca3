#include <absl/container/flat_hash_map.h>
#include <absl/strings/ascii.h>
#include <absl/strings/match.h>
#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <fmt/format.h>
#include <toml++/toml.h>

#include <algorithm>
#include <filesystem>
#include <limits>

#include "base/errors.h"
#include "config/address.h"
#include "config/cluster_file.h"
#include "config/files.h"
#include "config/names.h"
#include "config/toml_text.h"
#include "config/units.h"

namespace minitx {
namespace {

// Reports errors as toml++ does, by throwing toml::parse_error with the position of the value.
class ClusterFileParser {
 public:
  explicit ClusterFileParser(const std::string& path) : directory_(get_parent_directory(path)) {}

  ClusterConfig parse_cluster(const toml::table& root) {
    if (const uint64_t version = get_integer(root, "version", INT32_MAX);
        version != kClusterFileVersion) {
      fail(get_value(root, "version"),
           fmt::format("unsupported version={}: this program reads version={}", version,
                       kClusterFileVersion));
    }
    get_table(root, {"version", "cluster_id", "credentials_directory", "etcd_endpoints", "managers",
                     "restored_node_count", "settings", "nodes"});
    ClusterConfig config;
    const std::string cluster_id = get_string(root, "cluster_id");
    if (!absl::SimpleHexAtoi(cluster_id, &config.cluster_id)) {
      fail(get_value(root, "cluster_id"),
           fmt::format("invalid cluster_id \"{}\": expected 16 hexadecimal digits", cluster_id));
    }
    has_credentials_ = root.contains("credentials_directory");
    if (has_credentials_) config.credentials_directory = get_path(root, "credentials_directory");
    if (root.contains("etcd_endpoints")) {
      for (const toml::node& endpoint : get_array(root, "etcd_endpoints", 0, kMaxManagerCount)) {
        config.etcd_endpoints.push_back(
            convert_to_string(endpoint, "an element of etcd_endpoints"));
      }
    }
    for (const toml::node& manager : get_array(root, "managers", 1, kMaxManagerCount)) {
      const toml::table& table =
          get_table(manager, {"address", "data_directory", "former_addresses"});
      const ReplicaConfig process = parse_process(table);
      config.managers.push_back({process.address, process.data_directory});
      if (!table.contains("former_addresses")) continue;
      for (const toml::node& address : get_array(table, "former_addresses", 0, UINT16_MAX)) {
        config.managers.back().former_addresses.push_back(
            convert_to_string(address, "an element of former_addresses"));
      }
    }
    if (const toml::node* settings = root.get("settings")) {
      config.settings = parse_settings(*settings);
    }
    for (const toml::node& node : get_array(root, "nodes", 1, kMaxNodeCount)) {
      config.nodes.push_back(parse_node(node, config.nodes.size()));
    }
    if (root.contains("restored_node_count")) {
      config.restored_node_count = get_integer(root, "restored_node_count", config.nodes.size());
    }
    return config;
  }

 private:
  static constexpr Duration kMinDurationSetting = std::chrono::milliseconds(10);
  static constexpr uint64_t kMinSizeSetting = uint64_t{64} << 10;
  // Servers send each other messages of 256 KiB, whose buffers can have twice that size.
  static constexpr uint64_t kMinBufferSetting = uint64_t{1} << 20;

  [[noreturn]] static void fail(const toml::node& value, const std::string& message) {
    throw toml::parse_error(message.c_str(), value.source());
  }

  static void check(const toml::node& value, std::string_view key, const Status& status) {
    if (!status.ok()) fail(value, fmt::format("{}: {}", key, status.message()));
  }

  static const toml::table& get_table(const toml::node& value,
                                      const std::vector<std::string_view>& keys) {
    if (!value.is_table()) {
      fail(value, fmt::format("expected a table with the keys {}", fmt::join(keys, ", ")));
    }
    for (const auto& [key, element] : *value.as_table()) {
      if (std::find(keys.begin(), keys.end(), key.str()) == keys.end()) {
        fail(element, fmt::format("unknown key \"{}\": expected one of {}", key.str(),
                                  fmt::join(keys, ", ")));
      }
    }
    return *value.as_table();
  }

  static const toml::node& get_value(const toml::table& table, std::string_view key) {
    const toml::node* value = table.get(key);
    if (value == nullptr) fail(table, fmt::format("missing key \"{}\"", key));
    return *value;
  }

  static const toml::array& get_array(const toml::table& table, std::string_view key,
                                      size_t min_size, size_t max_size) {
    const toml::node& value = get_value(table, key);
    const toml::array* array = value.as_array();
    if (array == nullptr || array->size() < min_size || array->size() > max_size) {
      fail(value, fmt::format("{} must be an array of {} to {} elements", key, min_size, max_size));
    }
    return *array;
  }

  static std::string convert_to_string(const toml::node& value, std::string_view name) {
    if (!value.is_string()) fail(value, fmt::format("{} must be a quoted string", name));
    return value.as_string()->get();
  }

  static std::string get_string(const toml::table& table, std::string_view key) {
    return convert_to_string(get_value(table, key), key);
  }

  static uint64_t get_integer(const toml::table& table, std::string_view key, uint64_t max_value) {
    const toml::node& value = get_value(table, key);
    const int64_t integer = value.value_exact<int64_t>().value_or(-1);
    if (integer < 0 || static_cast<uint64_t>(integer) > max_value) {
      fail(value, fmt::format("{} must be an unquoted integer from 0 to {}", key, max_value));
    }
    return integer;
  }

  static uint64_t get_size(const toml::table& table, std::string_view key) {
    const toml::node& value = get_value(table, key);
    if (value.is_number()) return get_integer(table, key, INT64_MAX);
    const StatusOr<uint64_t> size_bytes = parse_size(get_string(table, key));
    check(value, key, size_bytes.status());
    return *size_bytes;
  }

  static Duration get_duration(const toml::table& table, std::string_view key) {
    const toml::node& value = get_value(table, key);
    if (!value.is_string()) fail(value, fmt::format("{} must be a duration, such as \"10s\"", key));
    const StatusOr<Duration> duration = parse_duration(get_string(table, key));
    check(value, key, duration.status());
    if (*duration < kMinDurationSetting) {
      fail(value, fmt::format("{}={} is below the minimum of {}", key, format_duration(*duration),
                              format_duration(kMinDurationSetting)));
    }
    return *duration;
  }

  std::string get_path(const toml::table& table, std::string_view key) const {
    const std::string text = get_string(table, key);
    if (text.empty() || text.starts_with('~')) {
      fail(get_value(table, key),
           fmt::format("invalid {} \"{}\": expected an absolute path, or one relative to this file",
                       key, text));
    }
    const std::filesystem::path path = (directory_ / text).lexically_normal();
    return path.has_filename() ? path : path.parent_path();
  }

  template <typename Value>
  static void parse_setting(const toml::table& table, std::string_view key, Value& value) {
    const toml::node& node = get_value(table, key);
    if constexpr (std::is_same_v<Value, Duration>) {
      value = get_duration(table, key);
    } else if constexpr (std::is_same_v<Value, bool>) {
      if (!node.is_boolean()) fail(node, fmt::format("{} must be true or false", key));
      value = node.as_boolean()->get();
    } else if (is_size_setting(key)) {
      value = get_size(table, key);
      const uint64_t min_bytes = key == "max_buffer_bytes" ? kMinBufferSetting : kMinSizeSetting;
      if (value < min_bytes) {
        fail(node, fmt::format("{}={} is below the minimum of {}", key, format_size(value),
                               format_size(min_bytes)));
      }
    } else {
      value = get_integer(table, key, std::numeric_limits<Value>::max());
      if (value == 0) fail(node, fmt::format("{}=0 is below the minimum of 1", key));
    }
  }

  template <typename Value>
  static void parse_setting(const toml::table& table, std::string_view key,
                            std::optional<Value>& value) {
    parse_setting(table, key, value.emplace());
  }

  static Settings parse_settings(const toml::node& value) {
    if (const toml::node* lease = value.at_path("lease_duration").node()) {
      fail(*lease,
           "lease_duration no longer exists, because a majority confirms every read; remove this "
           "line");
    }
    if (const toml::node* setting = value.at_path("client_confirms_reads").node()) {
      fail(*setting,
           "client_confirms_reads no longer exists, because the proxies confirm reads in one round "
           "trip; remove this line");
    }
    Settings settings;
    std::vector<std::string_view> keys;
    visit_settings(settings, [&](std::string_view key, const auto&) { keys.push_back(key); });
    const toml::table& table = get_table(value, keys);
    visit_settings(settings, [&](std::string_view key, auto& field) {
      if (table.contains(key)) parse_setting(table, key, field);
    });
    return settings;
  }

  void check_unique(const toml::node& value, const std::string& description) {
    const auto [entry, inserted] = first_lines_.emplace(description, value.source().begin.line);
    if (!inserted) {
      fail(value, fmt::format("{} is already used on line {}", description, entry->second));
    }
  }

  ReplicaConfig parse_process(const toml::table& table) {
    const toml::node& value = get_value(table, "address");
    const StatusOr<HostAndPort> address = split_address(get_string(table, "address"));
    check(value, "address", address.status());
    ReplicaConfig process{join_address(address->host, address->port),
                          get_path(table, "data_directory"),
                          table.contains("zone") ? get_string(table, "zone") : ""};
    const bool is_loopback = is_loopback_host(address->host);
    if (!has_credentials_ && !is_loopback) {
      fail(value, fmt::format("address \"{}\" is not a loopback address, so the file requires "
                              "credentials_directory; `minitx init` generates the credentials",
                              process.address));
    }
    check_unique(value, fmt::format("address \"{}\"", process.address));
    check_unique(value, fmt::format("data_directory \"{}\" on host {}", process.data_directory,
                                    is_loopback ? "localhost" : address->host));
    return process;
  }

  NodeConfig parse_node(const toml::node& value, size_t node_id) {
    const toml::table& table = get_table(value, {"node_id", "size", "replicas"});
    if (const uint64_t stated_id = get_integer(table, "node_id", kMaxNodeCount - 1);
        stated_id != node_id) {
      fail(get_value(table, "node_id"),
           fmt::format("node_id={} is out of order: expected node_id={}", stated_id, node_id));
    }
    NodeConfig node{.size_bytes = get_size(table, "size")};
    check(get_value(table, "size"), "size", validate_node_size(node.size_bytes));
    for (const toml::node& replica : get_array(table, "replicas", 1, kMaxReplicaCount)) {
      node.replicas.push_back(
          parse_process(get_table(replica, {"address", "data_directory", "zone"})));
    }
    return node;
  }

  std::filesystem::path directory_;
  bool has_credentials_ = false;
  absl::flat_hash_map<std::string, uint32_t> first_lines_;
};

// A string may have an invisible character only as an escape, which an editor shows. Zones need
// no check, because they are compared by normalize_name.
void check_visible_strings(const toml::node& value, const std::vector<std::string>& lines) {
  if (const toml::table* table = value.as_table()) {
    for (const auto& [key, element] : *table) {
      if (key != "zone") check_visible_strings(element, lines);
    }
  } else if (const toml::array* array = value.as_array()) {
    for (const toml::node& element : *array) check_visible_strings(element, lines);
  } else if (value.is_string() && has_invisible_character(value.as_string()->get())) {
    const std::string& text = value.as_string()->get();
    const std::string escaped_text = quote_string(text);
    if (absl::StrContains(absl::AsciiStrToLower(lines[value.source().begin.line - 1]),
                          absl::AsciiStrToLower(escaped_text)))
      return;
    const std::string message = fmt::format(
        "{} has an invisible character; remove it, or write the string as shown here to keep it",
        escaped_text);
    throw toml::parse_error(message.c_str(), value.source());
  }
}

}  // namespace

StatusOr<ClusterConfig> parse_cluster_config(std::string_view text, const std::string& path) {
  try {
    const toml::table root = toml::parse(text, path);
    check_visible_strings(root, absl::StrSplit(std::string(text), '\n'));
    return ClusterFileParser(path).parse_cluster(root);
  } catch (const toml::parse_error& error) {
    return make_error(StatusCode::kInvalidArgument, "{}:{}: {}", path, error.source().begin.line,
                      error.description());
  }
}

}  // namespace minitx
