// minitx fs pool, and minitx fs extents.
#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <fmt/core.h>

#include <map>
#include <nlohmann/json.hpp>

#include "base/errors.h"
#include "cli/commands.h"
#include "cli/file_system_access.h"
#include "config/units.h"
#include "fs/pool_catalog.h"
#include "fs/status.h"

namespace minitx::cli {
namespace {

using Json = nlohmann::ordered_json;

struct PoolOptions {
  std::string cluster_file;
  // The name of a pool, or for `fs extents` the path of a file.
  std::string name;
  uint64_t size = 0;
  uint64_t block_bytes = 64 << 10;
  std::string client_id;
  bool prints_json = false;
};

template <typename T>
StatusOr<T> run_task(fs::FileSystem& file_system, fs::Task<T> task) {
  return make_status_or(file_system.wait(std::move(task)));
}

// Names can be any bytes.
Status write_json(const Json& json) {
  return write_output(json.dump(-1, ' ', false, Json::error_handler_t::replace) + "\n");
}

std::string format_bytes(uint64_t size_bytes) {
  return format_approximate_size(static_cast<double>(size_bytes));
}

Status create_pool(const PoolOptions& options, fs::FileSystem& file_system) {
  MINITX_ASSIGN_OR_RETURN(const fs::Pool pool,
                          run_task(file_system, file_system.create_pool(options.name, options.size,
                                                                        options.block_bytes)));
  const fs::PoolGeometry geometry = fs::make_pool_geometry(pool.size, pool.block_bytes);
  const uint64_t page_count = geometry.get_section_count() + geometry.get_bitmap_count();
  return write_output(
      fmt::format("created pool {} with {} blocks of {}; its bitmaps grow to {} of the cluster\n",
                  pool.name, pool.size / pool.block_bytes, format_size(pool.block_bytes),
                  format_bytes(page_count * fs::kBlockBytes)));
}

Status remove_pool(const PoolOptions& options, fs::FileSystem& file_system) {
  return run_task(file_system, file_system.remove_pool(options.name)).status();
}

Status confirm_disks(const PoolOptions& /*options*/, fs::FileSystem& file_system) {
  return run_task(file_system, file_system.confirm_pool_disks()).status();
}

Status list_pools(const PoolOptions& options, fs::FileSystem& file_system) {
  MINITX_ASSIGN_OR_RETURN(const auto pools, run_task(file_system, file_system.list_pools()));
  constexpr std::string_view kRow = "{:>10} {:>10} {:>10} {:>10}  {}{}\n";
  std::string text = fmt::format(kRow, "SIZE", "BLOCK", "USED", "BITMAPS", "POOL", "");
  Json json = Json::array();
  for (const fs::Pool& pool : pools) {
    MINITX_ASSIGN_OR_RETURN(const fs::PoolUsage usage,
                            run_task(file_system, file_system.get_pool_usage(pool.id)));
    text += fmt::format(kRow, format_bytes(pool.size), format_size(pool.block_bytes),
                        format_bytes(usage.used_bytes), format_bytes(usage.bitmap_bytes), pool.name,
                        pool.is_closed    ? " (closed)"
                        : pool.is_closing ? " (closing)"
                                          : "");
    json.push_back({{"name", pool.name},
                    {"size_bytes", pool.size},
                    {"block_bytes", pool.block_bytes},
                    {"used_bytes", usage.used_bytes},
                    {"bitmap_bytes", usage.bitmap_bytes},
                    {"closing", pool.is_closing},
                    {"closed", pool.is_closed}});
  }
  return options.prints_json ? write_json({{"pools", json}}) : write_output(text);
}

Status list_unpublished(const PoolOptions& options, fs::FileSystem& file_system) {
  MINITX_ASSIGN_OR_RETURN(const fs::Pool pool,
                          run_task(file_system, file_system.find_pool(options.name)));
  MINITX_ASSIGN_OR_RETURN(const auto extents,
                          run_task(file_system, file_system.list_unpublished_extents(pool.id)));
  std::map<uint64_t, std::vector<fs::UnpublishedExtent>> extents_by_client;
  for (const fs::UnpublishedExtent& extent : extents) {
    extents_by_client[extent.client_id].push_back(extent);
  }
  constexpr std::string_view kRow = "{:<16} {:<16} {:>8} {:<10} {:>7} {:>10}\n";
  std::string text = fmt::format(kRow, "CLIENT", "HOST", "PID", "STATE", "EXTENTS", "BYTES");
  Json clients = Json::array();
  for (const auto& [client_id, client_extents] : extents_by_client) {
    uint64_t total_bytes = 0;
    Json ranges = Json::array();
    for (const fs::UnpublishedExtent& extent : client_extents) {
      total_bytes += extent.length;
      ranges.push_back({{"pool_offset", extent.pool_offset}, {"length", extent.length}});
    }
    const fs::UnpublishedExtent& first = client_extents[0];
    const std::string id = fmt::format("{:016x}", client_id);
    text += fmt::format(kRow, id, first.host_name, first.process_id,
                        first.is_abandoned ? "abandoned" : "registered", client_extents.size(),
                        format_bytes(total_bytes));
    clients.push_back({{"client_id", id},
                       {"host", first.host_name},
                       {"pid", first.process_id},
                       {"abandoned", first.is_abandoned},
                       {"extents", ranges}});
  }
  return options.prints_json ? write_json({{"clients", clients}}) : write_output(text);
}

Status free_abandoned(const PoolOptions& options, fs::FileSystem& file_system) {
  uint64_t client_id = 0;
  if (!absl::SimpleHexAtoi(options.client_id, &client_id)) {
    return make_error(StatusCode::kInvalidArgument,
                      "invalid --client \"{}\": expected the 16 hexadecimal digits that `minitx fs "
                      "pool unpublished` prints",
                      options.client_id);
  }
  MINITX_ASSIGN_OR_RETURN(const fs::Pool pool,
                          run_task(file_system, file_system.find_pool(options.name)));
  MINITX_ASSIGN_OR_RETURN(
      const uint64_t freed_bytes,
      run_task(file_system, file_system.free_abandoned_extents(pool.id, client_id)));
  return write_output(fmt::format("freed {}\n", format_bytes(freed_bytes)));
}

// Returns all extents of one state of the file.
fs::Task<fs::ExtentMap> map_file(fs::FileSystem& file_system, std::string path) {
  const std::vector<std::string> names = absl::StrSplit(path, '/', absl::SkipEmpty());
  fs::InodeId inode = file_system.get_root();
  for (const std::string& name : names) {
    const fs::Attributes found = co_await file_system.lookup(inode, name);
    inode = found.inode;
  }
  fs::ExtentMap map = co_await file_system.map_extents(inode);
  while (map.end_offset < map.file_size) {
    const fs::ExtentMap next = co_await file_system.map_extents(inode, map.end_offset);
    if (next.data_version != map.data_version) {
      co_return fs::Error{EAGAIN, "the file changed while its extents were read: path=" + path};
    }
    map.extents.insert(map.extents.end(), next.extents.begin(), next.extents.end());
    map.end_offset = next.end_offset;
  }
  co_return map;
}

Status print_extents(const PoolOptions& options, fs::FileSystem& file_system) {
  MINITX_ASSIGN_OR_RETURN(const fs::ExtentMap map,
                          run_task(file_system, map_file(file_system, options.name)));
  MINITX_ASSIGN_OR_RETURN(const auto pools, run_task(file_system, file_system.list_pools()));
  const auto pool = std::ranges::find(pools, map.pool, &fs::Pool::id);
  constexpr std::string_view kRow = "{:>20} {:>20} {:>20}\n";
  std::string text = fmt::format("{} bytes in pool {}\n", map.file_size,
                                 pool != pools.end() ? pool->name : "(removed)") +
                     fmt::format(kRow, "FILE OFFSET", "POOL OFFSET", "LENGTH");
  Json extents = Json::array();
  for (const fs::Extent& extent : map.extents) {
    text += fmt::format(kRow, extent.file_offset, extent.pool_offset, extent.length);
    extents.push_back({{"file_offset", extent.file_offset},
                       {"pool_offset", extent.pool_offset},
                       {"length", extent.length}});
  }
  if (!options.prints_json) return write_output(text);
  return write_json({{"pool", pool != pools.end() ? Json(pool->name) : Json()},
                     {"size_bytes", map.file_size},
                     {"data_version", fmt::format("{:016x}", map.data_version)},
                     {"extents", extents}});
}

}  // namespace

void register_fs_pool_commands(CLI::App& parent) {
  auto options = std::make_shared<PoolOptions>();
  const auto add_command = [&](CLI::App& group, const char* name, const char* description,
                               Status (*action)(const PoolOptions&, fs::FileSystem&),
                               const std::optional<fs::FormatOptions>& format =
                                   std::nullopt) -> CLI::App& {
    CLI::App& command = *group.add_subcommand(name, description);
    add_cluster_option(command, options->cluster_file);
    set_action(command, [=] {
      return use_file_system(options->cluster_file, format, std::bind_front(action, *options));
    });
    return command;
  };
  const auto add_json_flag = [&](CLI::App& command) -> CLI::App& {
    command.add_flag("--json", options->prints_json, "Print JSON");
    return command;
  };
  const auto add_name = [&](CLI::App& command) -> CLI::App& {
    command.add_option("pool", options->name, "The pool's name")->required();
    return command;
  };

  CLI::App& pool = *parent.add_subcommand("pool", "Manage the bitmaps of external disks");
  pool.require_subcommand(1);
  CLI::App& create = add_name(add_command(pool, "create", "Add a pool; formats an empty cluster",
                                          create_pool, fs::FormatOptions()));
  add_size_option(create, "--size", options->size, "A multiple of the block size")->required();
  add_size_option(create, "--block-size", options->block_bytes, "A power of 2 from 512 to 1GiB");
  add_json_flag(add_command(pool, "list", "Print the size and usage of each pool", list_pools));
  add_name(add_command(pool, "remove", "Remove a pool that has no block in use", remove_pool));
  add_command(pool, "confirm-disks",
              "Allow the use of the pools after a restore. First restore their disks to the moment "
              "of the backup",
              confirm_disks);
  add_json_flag(add_name(add_command(
      pool, "unpublished", "Print the clients that have allocated blocks and not published them",
      list_unpublished)));
  add_name(add_command(pool, "free-abandoned",
                       "Free the unpublished blocks of a dead client. First make sure that none of "
                       "its writes can still reach the disks",
                       free_abandoned))
      .add_option("--client", options->client_id, "As `fs pool unpublished` prints it")
      ->required();
  add_json_flag(
      add_command(parent, "extents", "Print where an external file is in its pool", print_extents))
      .add_option("path", options->name, "From the root of the file system")
      ->required();
}

}  // namespace minitx::cli
