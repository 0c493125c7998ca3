#include "host_journal/journal_set.h"

#include <spdlog/spdlog.h>

#include <utility>

#include "config/address.h"
#include "config/files.h"
#include "host_journal/follower_delegate.h"
#include "storage/checksum.h"

namespace minitx {
namespace {

// Each holds a file and about 20 descriptors.
constexpr size_t kMaxWriterCount = 32;

}  // namespace

std::unique_ptr<StreamDelegate> JournalSet::create_delegate(StreamDelegate::Port& port,
                                                            ByteView address) {
  return std::make_unique<FollowerDelegate>(*this, port, get_address_host(std::string(address)));
}

JournalWriter* JournalSet::find_writer(const std::string& host, NodeId node_id,
                                       const std::string& data_directory) {
  for (uint64_t index = 0;; ++index) {
    const std::string directory =
        fmt::format("{}/{}{:016x}", get_parent_directory(data_directory), kJournalNamePrefix,
                    compute_checksum(owner_name_ + "@" + host, index));
    auto entry = writers_.find(directory);
    // Its directory may have been deleted since, as by the replacement of a disk.
    if (entry != writers_.end() && entry->second != nullptr && entry->second->is_unused()) {
      writers_.erase(std::exchange(entry, writers_.end()));
    }
    if (entry == writers_.end()) {
      if (writers_.size() >= kMaxWriterCount) return nullptr;
      entry = writers_.emplace(directory, nullptr).first;
      if (auto disk = open_disk_(directory); disk.ok()) {
        entry->second =
            std::make_unique<JournalWriter>(scheduler_, *std::move(disk), options_.file_bytes);
      } else {
        spdlog::warn("the followers sync each batch themselves: {}", disk.status().message());
      }
    }
    if (entry->second == nullptr || !entry->second->has_member(node_id)) return entry->second.get();
  }
}

}  // namespace minitx
