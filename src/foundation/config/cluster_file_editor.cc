// Changes the managers and nodes of a cluster.toml in place. toml++ keeps no comments, but it gives
// the position of each value, so only the text of the values that change is replaced.
#include <absl/functional/function_ref.h>
#include <absl/strings/str_replace.h>
#include <toml++/toml.h>

#include <algorithm>
#include <map>

#include "base/errors.h"
#include "config/cluster_file.h"
#include "config/edit_lock.h"
#include "config/files.h"
#include "config/text.h"
#include "config/toml_text.h"
#include "config/units.h"

namespace minitx {
namespace {

Status edit_file(const std::string& file,
                 absl::FunctionRef<StatusOr<std::string>(const std::string&)> edit_text) {
  MINITX_ASSIGN_OR_RETURN(const std::unique_ptr<EditLock> lock, EditLock::acquire(file));
  MINITX_ASSIGN_OR_RETURN(const std::string text, read_text_file(file));
  MINITX_ASSIGN_OR_RETURN(const std::string new_text, edit_text(text));
  return replace_file(file, new_text);
}

bool has_same_shape(const ClusterConfig& old_config, const ClusterConfig& new_config) {
  const auto has_same_count = [](const NodeConfig& first, const NodeConfig& second) {
    return first.replicas.size() == second.replicas.size();
  };
  return old_config.managers.size() <= new_config.managers.size() &&
         old_config.nodes.size() <= new_config.nodes.size() &&
         std::equal(old_config.nodes.begin(), old_config.nodes.end(), new_config.nodes.begin(),
                    has_same_count);
}

class ClusterFileEditor {
 public:
  // Precondition: parse_cluster_config accepts `text`.
  ClusterFileEditor(std::string_view text, const std::string& path)
      : text_(text), directory_(get_parent_directory(path)), root_(toml::parse(text)) {
    line_offsets_.push_back(text.size() - strip_byte_order_mark(text).size());
    for (size_t offset = 0; offset < text.size(); ++offset) {
      if (text[offset] == '\n') line_offsets_.push_back(offset + 1);
    }
  }

  // Precondition: has_same_shape, and `old_config` is what the text describes.
  std::string apply_changes(const ClusterConfig& old_config, const ClusterConfig& new_config) {
    edit_processes(*root_["managers"].as_array(), convert_managers(old_config.managers),
                   convert_managers(new_config.managers));
    for (size_t index = 0; index < old_config.managers.size(); ++index) {
      const std::vector<std::string>& addresses = new_config.managers[index].former_addresses;
      if (addresses == old_config.managers[index].former_addresses) continue;
      set_optional_value(*root_["managers"][index].as_table(), "former_addresses",
                         format_strings(addresses));
    }
    for (size_t index = old_config.managers.size(); index < new_config.managers.size(); ++index) {
      append_manager(new_config.managers[index]);
    }
    for (size_t node_id = 0; node_id < new_config.nodes.size(); ++node_id) {
      if (node_id < old_config.nodes.size()) {
        edit_node(*root_["nodes"][node_id].as_table(), old_config.nodes[node_id],
                  new_config.nodes[node_id]);
      } else {
        append_node(node_id, new_config.nodes[node_id]);
      }
    }
    std::string result;
    size_t offset = 0;
    const char* line_ending = text_.find("\r\n") == std::string_view::npos ? "\n" : "\r\n";
    for (const auto& [start_offset, edit] : edits_) {
      result += text_.substr(offset, start_offset - offset);
      result += absl::StrReplaceAll(edit.text, {{"\n", line_ending}});
      offset = edit.end_offset;
    }
    return result += text_.substr(offset);
  }

 private:
  struct Edit {
    size_t end_offset = 0;
    std::string text;
  };

  // Columns count code points, from 1.
  size_t get_offset(const toml::source_position& position) const {
    size_t offset = line_offsets_[position.line - 1];
    for (uint32_t column = 1; column < position.column; ++column) {
      do {
        ++offset;
      } while (offset < text_.size() && (text_[offset] & 0xc0) == 0x80);
    }
    return offset;
  }

  void insert_text(size_t offset, std::string text) {
    edits_.emplace(offset, Edit{offset, std::move(text)});
  }

  void replace_value(const toml::table& table, std::string_view key, std::string text) {
    const toml::source_region& region = table.at(key).source();
    edits_.emplace(get_offset(region.begin), Edit{get_offset(region.end), std::move(text)});
  }

  void set_optional_value(const toml::table& process, const std::string& key,
                          const std::string& text) {
    if (process.contains(key)) return replace_value(process, key, text);
    const toml::source_region& neighbor = process.at("data_directory").source();
    if (process.is_inline()) {
      insert_text(get_offset(neighbor.end), fmt::format(", {} = {}", key, text));
    } else {
      insert_text(line_offsets_[neighbor.begin.line - 1], fmt::format("{} = {}\n", key, text));
    }
  }

  void edit_processes(const toml::array& tables, const std::vector<ReplicaConfig>& old_processes,
                      const std::vector<ReplicaConfig>& new_processes) {
    for (size_t index = 0; index < old_processes.size(); ++index) {
      const toml::table& table = *tables[index].as_table();
      const ReplicaConfig& process = new_processes[index];
      if (process.address != old_processes[index].address) {
        replace_value(table, "address", quote_string(process.address));
      }
      if (process.data_directory != old_processes[index].data_directory) {
        replace_value(table, "data_directory", quote_path(process.data_directory, directory_));
      }
      if (process.zone != old_processes[index].zone) {
        set_optional_value(table, "zone", quote_string(process.zone));
      }
    }
  }

  void edit_node(const toml::table& table, const NodeConfig& old_node, const NodeConfig& new_node) {
    if (new_node.size_bytes != old_node.size_bytes) {
      replace_value(table, "size", quote_string(format_size(new_node.size_bytes)));
    }
    edit_processes(*table["replicas"].as_array(), old_node.replicas, new_node.replicas);
  }

  void append_manager(const ManagerConfig& manager) {
    const toml::table& last_table = *root_["managers"].as_array()->back().as_table();
    const std::string address = "address = " + quote_string(manager.address);
    const std::string directory =
        "data_directory = " + quote_path(manager.data_directory, directory_);
    if (last_table.is_inline()) {
      return insert_text(get_offset(last_table.source().end),
                         fmt::format(",\n  {{ {}, {} }}", address, directory));
    }
    const uint32_t last_line = std::max(last_table.at("address").source().end.line,
                                        last_table.at("data_directory").source().end.line);
    insert_text(last_line < line_offsets_.size() ? line_offsets_[last_line] : text_.size(),
                fmt::format("\n[[managers]]\n{}\n{}\n", address, directory));
  }

  void append_node(size_t node_id, const NodeConfig& node) {
    const toml::table& last_table = *root_["nodes"].as_array()->back().as_table();
    if (!last_table.is_inline()) {
      return insert_text(text_.size(), format_node_table(node_id, node, directory_));
    }
    insert_text(
        get_offset(last_table.source().end),
        fmt::format(",\n{{ node_id = {}, size = \"{}\", replicas = {} }}", node_id,
                    format_size(node.size_bytes), format_processes(node.replicas, directory_)));
  }

  std::string_view text_;
  std::filesystem::path directory_;
  toml::table root_;
  std::vector<size_t> line_offsets_;
  // By start offset. Insertions at one offset keep their order.
  std::multimap<size_t, Edit> edits_;
};

}  // namespace

StatusOr<std::string> edit_cluster_text(std::string_view text, const ClusterConfig& config,
                                        const std::string& path) {
  MINITX_ASSIGN_OR_RETURN(const ClusterConfig old_config, parse_cluster_config(text, path));
  // Only a file whose nodes were edited after the first start has another shape.
  std::string new_text = has_same_shape(old_config, config)
                             ? ClusterFileEditor(text, path).apply_changes(old_config, config)
                             : format_cluster_config(config, path);
  MINITX_RETURN_IF_ERROR(parse_cluster_config(new_text, path).status());
  return new_text;
}

Status update_cluster_file(const ClusterConfig& config, const std::string& path) {
  const std::string file = resolve_cluster_file(path);
  return edit_file(file,
                   [&](const std::string& text) { return edit_cluster_text(text, config, file); });
}

Status update_cluster_nodes(ClusterConfig config, const std::string& path) {
  const std::string file = resolve_cluster_file(path);
  return edit_file(file, [&](const std::string& text) -> StatusOr<std::string> {
    MINITX_ASSIGN_OR_RETURN(ClusterConfig file_config, parse_cluster_config(text, file));
    config.managers = std::move(file_config.managers);
    return edit_cluster_text(text, config, file);
  });
}

}  // namespace minitx
