// The kernel splits a large write into several requests. If a later one fails, the call returns the
// count of the earlier ones, and its caller writes the remaining bytes again. So if the failed
// request may have stored its bytes, that repetition must get the error.
#pragma once

#include <absl/algorithm/container.h>

#include <map>

#include "mount/kernel.h"

namespace minitx::mount {

class UnreportedWrites {
 public:
  // The kernel ends a request after 256 page fragments at the earliest.
  static constexpr size_t kMinSplitBytes = 256;

  // Returns the id of the record. `prefix` has the first bytes of the failed request.
  uint64_t add_write(fs::InodeId inode, HandleId handle_id, Bytes prefix) {
    writes_[++last_id_] = {inode, handle_id, std::move(prefix)};
    return last_id_;
  }
  void remove_write(uint64_t id) { writes_.erase(id); }
  void remove_handle(HandleId handle_id) {
    std::erase_if(writes_, [=](const auto& entry) { return entry.second.handle_id == handle_id; });
  }

  // Returns the id of a record that a write of `data` would repeat, or 0. The bytes identify it,
  // because other threads can use the same handle, and its caller can use another one.
  uint64_t find_repeated_write(fs::InodeId inode, ByteView data) const {
    const auto entry = absl::c_find_if(writes_, [&](const auto& candidate) {
      const Write& write = candidate.second;
      return write.inode == inode &&
             data.starts_with(ByteView(write.prefix).substr(0, data.size()));
    });
    return entry != writes_.end() ? entry->first : 0;
  }

  // Returns whether the handle has a record that no fsync has reported.
  bool has_error(HandleId handle_id) const {
    return absl::c_any_of(writes_, [=](const auto& entry) {
      return entry.second.handle_id == handle_id && !entry.second.is_synced;
    });
  }
  void record_sync(HandleId handle_id) {
    for (auto& [id, write] : writes_) write.is_synced |= write.handle_id == handle_id;
  }

 private:
  struct Write {
    fs::InodeId inode;
    HandleId handle_id = 0;
    Bytes prefix;
    bool is_synced = false;
  };

  std::map<uint64_t, Write> writes_;
  uint64_t last_id_ = 0;
};

}  // namespace minitx::mount
