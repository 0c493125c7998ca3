#include "config/rebuild_directory.h"

#include <fmt/core.h>

#include <filesystem>

#include "config/address.h"

namespace minitx {
namespace {

std::string get_parent(const ClusterProcess& process) {
  return std::filesystem::path(process.data_directory).parent_path();
}

}  // namespace

std::string make_replacement_directory(const std::string& parent_directory,
                                       const ClusterProcess& process,
                                       const std::string& new_address) {
  const std::string prefix =
      process.is_manager() ? "manager" : fmt::format("node-{}", *process.node_id);
  return fmt::format("{}/{}-{}-{}", parent_directory, prefix, process.index,
                     split_address(new_address)->port);
}

std::string make_rebuild_directory(const std::string& data_root, const std::string& host) {
  return fmt::format("{}/rebuilt-{}", data_root, host);
}

bool is_rebuilt(const ClusterProcess& process) {
  return !process.is_manager() && get_parent(process).ends_with(make_rebuild_directory(
                                      "", get_address_host(process.address)));
}

std::string get_rebuild_directory(const ClusterProcess& replica) {
  if (is_rebuilt(replica)) return get_parent(replica);
  return make_rebuild_directory(get_parent(replica), get_address_host(replica.address));
}

}  // namespace minitx
