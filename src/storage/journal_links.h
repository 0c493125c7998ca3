// The hard links in a data directory to host journals, whose batches extend the directory's log.
//
// A link keeps its file whatever becomes of the proxy that wrote it, so the directory alone holds
// everything that was acknowledged for its replica.
#pragma once

#include <map>
#include <memory>
#include <string>
#include <vector>

#include "storage/log.h"

namespace minitx {

class JournalLinks {
 public:
  // Gets the name of the link once it is durable.
  using LinkCallback = absl::AnyInvocable<void(StatusOr<std::string>)>;

  explicit JournalLinks(Disk& disk) : disk_(disk) {}

  // Finds the links of an earlier process, and retains them until release_links.
  Status find_links();
  // Links the file at `path`, and retains the link until release_links. Any later call of either
  // method cancels the callback.
  void add_link(const std::string& path, LinkCallback callback);
  // Lets remove_synced_links remove the retained links once `last_lsn` is synced.
  void release_links(Lsn last_lsn);
  void remove_synced_links(Lsn synced_lsn);
  // Seals the journals, so that their writers acknowledge nothing more, and returns their
  // batches that follow `log`. Blocks.
  StatusOr<std::vector<Bytes>> recover_batches(const Log& log);

 private:
  struct Link {
    bool is_retained = true;
    // The log must have synced this LSN before the link is removed.
    Lsn required_lsn = 0;
  };

  // Returns a callback that does nothing once this object is destroyed.
  DiskCallback guard_callback(DiskCallback callback);

  Disk& disk_;
  std::map<std::string, Link> links_;  // By file name.
  // Identifies the add_link whose callback may still run.
  uint64_t request_id_ = 0;
  const std::shared_ptr<bool> lifetime_ = std::make_shared<bool>();
};

}  // namespace minitx
