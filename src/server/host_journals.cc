#include "server/host_journals.h"

#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>

#include "base/errors.h"
#include "config/address.h"
#include "config/files.h"
#include "host_journal/journal_set.h"
#include "runtime/linux_disk.h"

namespace minitx {
namespace {

// With fewer replicas on a host, a direct connection is faster; see journal/host-journal.md.
constexpr ptrdiff_t kMinSharingProcessCount = 24;

// Nothing is synced: the hard links of the followers make a journal durable, not this directory.
StatusOr<std::unique_ptr<Disk>> open_journal_directory(EventLoop& loop,
                                                       const std::string& directory) {
  // A replica names the parent, and must not make a privileged proxy write for it.
  const std::string parent = get_parent_directory(directory);
  struct stat attributes {};
  if (stat(parent.c_str(), &attributes) != 0) return make_system_error("inspect", parent);
  if (attributes.st_uid != geteuid()) {
    return make_error(StatusCode::kPermissionDenied,
                      "the proxy does not own the data root: path={} owner_uid={} proxy_uid={}",
                      parent, attributes.st_uid, geteuid());
  }
  if (mkdir(directory.c_str(), S_IRWXU) != 0 && errno != EEXIST) {
    return make_system_error("create directory", directory);
  }
  return open_disk(loop, directory, OpenMode::kExisting);
}

}  // namespace

std::unique_ptr<StreamDelegateFactory> create_host_journals(const ClusterConfig& config,
                                                            EventLoop& loop, size_t thread_index) {
  if (!config.settings.host_journal) return nullptr;
  return std::make_unique<JournalSet>(
      loop, fmt::format("{:016x}-{}", config.cluster_id, thread_index),
      [&loop](const std::string& directory) { return open_journal_directory(loop, directory); });
}

std::vector<std::string> list_journaled_neighbors(const ClusterConfig& config,
                                                  const ClusterProcess& process) {
  const std::vector<ClusterProcess> processes = list_processes(config);
  const ptrdiff_t neighbor_count =
      std::ranges::count(processes, get_address_host(process.address),
                         [](const auto& other) { return get_address_host(other.address); });
  std::vector<std::string> addresses;
  if (process.is_manager() || !config.settings.host_journal ||
      (neighbor_count < kMinSharingProcessCount && !config.settings.always_relay_local_clients)) {
    return addresses;
  }
  for (const ClusterProcess& other : processes) {
    if (other.node_id == process.node_id) addresses.push_back(other.address);
  }
  return addresses;
}

}  // namespace minitx
