#include "host_journal/journal_set.h"

#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include <utility>

#include "config/address.h"
#include "host_journal/follower_delegate.h"
#include "storage/checksum.h"
#include "storage/journal_link.h"

namespace minitx {
namespace {

// Each holds two files and three descriptors.
constexpr size_t kMaxWriterCount = 64;

}  // namespace

std::unique_ptr<StreamDelegate> JournalSet::create_delegate(StreamDelegate::Port& port,
                                                            ByteView server_address) {
  return std::make_unique<FollowerDelegate>(*this, port,
                                            get_address_host(std::string(server_address)));
}

void JournalSet::handle_server_message(ByteView message) {
  const std::optional<JournalRetirement> retirement = decode_message<JournalRetirement>(message);
  if (!retirement) return;
  for (auto& [path_prefix, writer] : writers_) writer.release_entries(retirement->grant_id);
}

void JournalSet::report_missing_tag() {
  if (std::exchange(has_reported_missing_tag_, true)) return;
  spdlog::info(
      "a follower syncs each batch itself: it publishes no ballot tag, as when its user is not "
      "that of the proxy");
}

JournalWriter* JournalSet::select_writer(const std::string& host, const JournalRequest& request) {
  for (uint64_t index = 0;; ++index) {
    const std::string path_prefix =
        fmt::format("{}{:016x}-", get_journal_path_prefix(request.data_directory),
                    compute_checksum(owner_name_ + "@" + host, index));
    if (writers_.size() >= kMaxWriterCount && !writers_.contains(path_prefix)) return nullptr;
    const auto [entry, is_new] =
        writers_.try_emplace(path_prefix, scheduler_, *files_, path_prefix, options_.ring_bytes,
                             [this, path_prefix] { writers_.erase(path_prefix); });
    if (!entry->second.has_member(request.node_id)) return &entry->second;
  }
}

}  // namespace minitx
