#include "server/host_journals.h"

#include <fmt/format.h>

#include "host_journal/journal_set.h"
#include "runtime/linux_disk.h"

namespace minitx {

DelegateFactoryCreator make_host_journal_creator(const ClusterConfig& config) {
  if (!config.settings.use_host_journal) return nullptr;
  return [cluster_id = config.cluster_id, thread_index = 0](EventLoop& loop) mutable {
    return std::make_unique<JournalSet>(loop, fmt::format("{:016x}-{}", cluster_id, thread_index++),
                                        create_shared_file_factory(loop));
  };
}

}  // namespace minitx
