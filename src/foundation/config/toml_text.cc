#include "config/toml_text.h"

#include <fmt/core.h>
#include <toml++/toml.h>

#include <sstream>

#include "config/names.h"
#include "config/units.h"

namespace minitx {
namespace {

std::string format_process(const std::string& address, const std::string& data_directory,
                           const std::string& further_keys,
                           const std::filesystem::path& directory) {
  return fmt::format("  {{ address = {}, data_directory = {}{} }},\n", quote_string(address),
                     quote_path(data_directory, directory), further_keys);
}

}  // namespace

std::string quote_string(const std::string& text) {
  std::ostringstream output;
  output << toml::toml_formatter(toml::value(text), toml::format_flags::allow_unicode_strings);
  return escape_invisible_characters(output.str());
}

std::string get_stored_path(const std::string& path, const std::filesystem::path& directory) {
  const std::string relative_path = std::filesystem::path(path).lexically_relative(directory);
  return relative_path.empty() || relative_path.starts_with("..") ? path : relative_path;
}

std::string quote_path(const std::string& path, const std::filesystem::path& directory) {
  return quote_string(get_stored_path(path, directory));
}

std::string format_processes(const std::vector<ReplicaConfig>& processes,
                             const std::filesystem::path& directory) {
  std::string text = "[\n";
  for (const ReplicaConfig& process : processes) {
    text += format_process(process.address, process.data_directory,
                           process.zone.empty() ? "" : ", zone = " + quote_string(process.zone),
                           directory);
  }
  return text + "]";
}

std::string format_managers(const std::vector<ManagerConfig>& managers,
                            const std::filesystem::path& directory) {
  std::string text = "[\n";
  for (const auto& [address, data_directory, former_addresses] : managers) {
    text += format_process(
        address, data_directory,
        former_addresses.empty() ? "" : ", former_addresses = " + format_strings(former_addresses),
        directory);
  }
  return text + "]";
}

std::string format_strings(const std::vector<std::string>& strings) {
  std::string text;
  for (const std::string& string : strings)
    text += (text.empty() ? "" : ", ") + quote_string(string);
  return "[" + text + "]";
}

std::string format_node_table(size_t node_id, const NodeConfig& node,
                              const std::filesystem::path& directory) {
  return fmt::format("\n[[nodes]]\nnode_id = {}\nsize = \"{}\"\nreplicas = {}\n", node_id,
                     format_size(node.size_bytes), format_processes(node.replicas, directory));
}

std::vector<ReplicaConfig> convert_managers(const std::vector<ManagerConfig>& managers) {
  std::vector<ReplicaConfig> processes;
  processes.reserve(managers.size());
  for (const ManagerConfig& manager : managers) {
    processes.push_back({manager.address, manager.data_directory});
  }
  return processes;
}

}  // namespace minitx
