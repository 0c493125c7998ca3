// The kernel splits a large write into several requests. If a later one fails, the call returns the
// count of the earlier ones, and its caller writes the remaining bytes again. So if the failed
// request may have stored its bytes, that repetition must get the error.
#pragma once

#include <absl/algorithm/container.h>

#include <map>
#include <set>
#include <utility>

#include "mount/kernel.h"

namespace minitx::mount {

class UnreportedWrites {
 public:
  using Writer = std::pair<HandleId, ThreadId>;

  // The kernel ends a request after 256 page fragments at the earliest.
  static constexpr size_t kMinSplitBytes = 256;

  // Returns the id of the record. `prefix` has the first bytes of the failed request.
  uint64_t add_write(fs::InodeId inode, Writer writer, Bytes prefix) {
    writes_[++last_id_] = {inode, writer, std::move(prefix)};
    return last_id_;
  }
  void remove_write(uint64_t id) { writes_.erase(id); }
  void remove_handle(HandleId handle_id) {
    std::erase_if(writes_,
                  [=](const auto& entry) { return entry.second.writer.first == handle_id; });
  }

  // Returns whether a write of `data` may repeat a record, and so must fail. The repetition can use
  // another handle or thread, so each writer of those bytes fails once. Only the writer of the
  // record ends it, and an fsync limits it to its handle. `is_reported` means that the caller gets
  // the error.
  bool refuse_repetition(fs::InodeId inode, Writer writer, ByteView data, bool is_reported) {
    const auto entry = absl::c_find_if(writes_, [&](const auto& candidate) {
      const Write& write = candidate.second;
      return write.inode == inode && !write.refused_writers.contains(writer) &&
             (!write.is_synced || write.writer.first == writer.first) &&
             data.starts_with(ByteView(write.prefix).substr(0, data.size()));
    });
    if (entry == writes_.end()) return false;
    if (is_reported) entry->second.refused_writers.insert(writer);
    if (is_reported && entry->second.writer == writer) writes_.erase(entry);
    return true;
  }

  // Returns whether the handle has a record that no fsync has reported.
  bool has_error(HandleId handle_id) const {
    return absl::c_any_of(writes_, [=](const auto& entry) {
      return entry.second.writer.first == handle_id && !entry.second.is_synced;
    });
  }
  void record_sync(HandleId handle_id) {
    for (auto& [id, write] : writes_) write.is_synced |= write.writer.first == handle_id;
  }

 private:
  struct Write {
    fs::InodeId inode;
    Writer writer;
    Bytes prefix;
    bool is_synced = false;
    std::set<Writer> refused_writers;
  };

  std::map<uint64_t, Write> writes_;
  uint64_t last_id_ = 0;
};

}  // namespace minitx::mount
