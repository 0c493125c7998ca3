// The state behind the fault_disk file system: the current fault, and how to revert each change
// that no sync has covered. Paths are relative to the working directory. Every method is
// thread-safe, and reports an error as a negative errno value.
#pragma once

#include <sys/types.h>

#include <cerrno>
#include <chrono>
#include <condition_variable>
#include <cstdint>
#include <filesystem>
#include <functional>
#include <list>
#include <memory>
#include <mutex>
#include <random>
#include <string>
#include <vector>

namespace fault_disk {

inline int get_result(ssize_t result) { return result < 0 ? -errno : static_cast<int>(result); }

// Owns a descriptor.
struct File {
  explicit File(int file_descriptor);
  File(const File&) = delete;
  ~File();

  int descriptor;
  ino_t inode;
  bool has_background_syncs = false;  // See main.cc.
};
using FileHandle = std::shared_ptr<File>;

class Disk {
 public:
  // With `sync`, makes this write durable, and no other.
  int write(const FileHandle& file, const char* data, size_t length, off_t offset, bool sync);
  int sync_file(const File& file);
  int sync_directory(const std::filesystem::path& directory);
  void sync_all();

  // Runs a system call that creates, replaces or removes the directory entries `paths`, or with no
  // paths one that is durable at once.
  int change_metadata(const std::vector<std::filesystem::path>& paths, bool needs_space,
                      const std::function<int()>& system_call);

  void set_latency(std::chrono::microseconds latency);
  // `mode` is one of the commands in main.cc.
  void set_mode(const std::string& mode);

 private:
  struct UnsyncedWrite {
    uint64_t id;
    FileHandle file;
    off_t offset;
    std::string old_data;
    bool is_only_cached = false;  // The disk was frozen, so a power loss keeps nothing of it.
  };
  struct BackgroundSync {
    ino_t inode;
    uint64_t last_id;
    std::chrono::steady_clock::time_point end_time;
  };
  struct UnsyncedEntry {
    uint64_t id;  // Shared by the two entries of a rename.
    std::filesystem::path path;
    FileHandle old_file;  // Null if the entry did not exist.
  };
  using Filter = std::function<bool(const UnsyncedWrite&)>;
  using Lock = std::unique_lock<std::mutex>;

  int wait_for_access(Lock& lock, bool needs_space);
  int wait_for_sync(Lock& lock);
  int sync_writes(Lock& lock, const Filter& filter);
  void complete_background_syncs();
  void commit_writes(const Filter& filter);
  // Keeps the reversal of an older write from destroying the data of `synced`.
  void protect_range(const UnsyncedWrite& synced);
  void discard_writes(const Filter& filter, double loss_probability);
  // Reverts a random suffix of the directory changes, as a journaling file system would.
  void discard_entries();

  std::mutex mutex_;
  std::condition_variable changed_;
  std::string mode_ = "heal";
  std::chrono::microseconds latency_{0};
  std::list<UnsyncedWrite> writes_;
  std::list<UnsyncedEntry> entries_;
  std::list<BackgroundSync> background_syncs_;
  uint64_t last_id_ = 0;
  uint64_t power_loss_count_ = 0;
  std::mt19937 random_{std::random_device()()};
};

}  // namespace fault_disk
