// The Disk of a real process: direct I/O that completes on the event loop.
#pragma once

#include <functional>
#include <memory>
#include <string>

#include "config/paths.h"
#include "env/disk.h"
#include "runtime/event_loop.h"

namespace minitx {

// Opens `directory` and locks it until the Disk is destroyed or the process exits. The lock adds no
// file. OpenMode::kCreateIfMissing durably creates the directory and its parents.
// Disks with OpenMode::kReadOnly share the lock.
// Fails with kNotFound if it is missing, and with kFailedPrecondition if it stays locked for 2 s.
// If the directory is removed, create_file creates it again, provided that its path is free and
// `may_recreate` returns true.
// `loop` must outlive the disk, and the disk its files.
StatusOr<std::unique_ptr<Disk>> open_disk(EventLoop& loop, const std::string& directory,
                                          OpenMode mode,
                                          DirectoryOwner owner = DirectoryOwner::kCaller,
                                          std::function<bool()> may_recreate = nullptr);

// The factory refuses a directory that another user owns. `loop` must outlive it.
std::unique_ptr<SharedFileFactory> create_shared_file_factory(EventLoop& loop);
// Removes the shared files of this user, and their mirrors, whose paths start with `path_prefix`,
// unless a data directory links them or a factory has not ended them. Blocks.
void remove_unused_shared_files(const std::string& path_prefix);

}  // namespace minitx
