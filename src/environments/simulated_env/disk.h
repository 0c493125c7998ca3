// A simulated data directory. It outlives the processes that mount it. See simulated_env/world.h.
#pragma once

#include <deque>
#include <functional>
#include <map>
#include <memory>
#include <string>
#include <vector>

#include "env/disk.h"
#include "simulated_env/file_content.h"
#include "simulated_env/process.h"

namespace minitx {

struct DiskOptions {
  // The latency of a read, or of a write without a sync.
  DurationRange transfer_latency{20us, 100us};
  // Of File::write_and_submit_sync, which ends in the page cache. No stall delays it.
  Duration submission_latency = 10us;
  // Multiplies the latency of reads.
  int read_slowdown = 1;
  DurationRange sync_latency{100us, 400us};
  // Added to the latency of a write, in proportion to its size.
  Duration write_latency_per_kibibyte{};
  // Writes enter a cache, which stores them in order. A sync waits for all earlier writes.
  Duration cache_drain_time_per_kibibyte{};
  // A delay of one operation, which later ones then overtake.
  double spike_probability = 0;
  DurationRange spike_latency{1ms, 15ms};
  // As on a file system that copies on write.
  bool truncation_needs_space = false;
};

class SimulatedDisk {
 public:
  // The content of each file, by name.
  using Snapshot = std::map<std::string, FileContent>;
  using Observer = std::function<void(const std::string& file_name, bool is_synced)>;

  SimulatedDisk(SimulatedWorld& world, std::string directory)
      : world_(world), directory_(std::move(directory)) {}
  SimulatedDisk(const SimulatedDisk&) = delete;
  SimulatedDisk& operator=(const SimulatedDisk&) = delete;

  // Returns the directory as `process` sees it. If the process is dead when a file is destroyed,
  // each write in flight happens or not; completed writes stay.
  std::unique_ptr<Disk> mount(SimulatedProcess& process);
  // Its files are on this disk, with their paths as names. Any disk can link to them.
  std::unique_ptr<SharedFileFactory> create_shared_file_factory(SimulatedProcess& process);

  DiskOptions& get_options() { return options_; }
  // `observer` is called when a write or a sync starts, and must not change the world.
  void set_observer(Observer observer) { observer_ = std::move(observer); }
  // No operation that starts in the next `duration` completes before its end. Zero ends a stall for
  // later operations.
  void stall_for(Duration duration) { stalled_until_ = world_.get_time() + duration; }
  // While set, new operations wait.
  void set_stalled(bool is_stalled);
  // While set, every sync fails with kIoError and makes nothing durable.
  void set_sync_failure(bool is_failing) { is_sync_failing_ = is_failing; }
  // While set, creating a file or writing a new block fails with kResourceExhausted.
  void set_full(bool is_full) { is_full_ = is_full; }
  // While set, opening or creating a file fails with kResourceExhausted.
  void set_descriptor_shortage(bool lacks_descriptors) { lacks_descriptors_ = lacks_descriptors; }
  // Until the block at `offset` of the file is written again, reading it fails with kIoError.
  void set_unreadable_block(const std::string& name, uint64_t offset) {
    unreadable_block_ = {name, offset};
  }
  // Flips one bit of a random nonzero byte of a random file. Returns false if that file has none.
  bool flip_random_bit();
  // Returns nullptr if there is no such file.
  std::vector<std::string> list_files() const;
  FileContent* find_file(const std::string& name);
  Snapshot take_snapshot() const;

  // The remaining methods require that no file is open.

  // Keeps each unsynced sector and directory change with `keep_probability`.
  void lose_power(double keep_probability);
  // Keeps nothing, everything, or a random subset.
  void lose_power();
  // Replaces every file, as when an old or, by default, an empty disk is installed.
  void restore_snapshot(const Snapshot& snapshot = {});

 private:
  class CompletionPoster;
  class FileFactory;
  class MountedDisk;
  class OpenFile;
  using FilePointer = std::shared_ptr<FileContent>;
  using Directory = std::map<std::string, FilePointer>;

  // A creation, a rename or, if new_name is empty, a removal.
  struct DirectoryChange {
    uint64_t sequence;
    FilePointer file;
    std::string new_name;
    void apply(Directory& directory) const;
  };

  // A sync that completes whatever becomes of its process.
  struct SubmittedSync {
    WorldTime completion_time;  // kEndOfTime while the disk is stalled.
    FilePointer file;
    FileContent::SyncPoint point;
  };

  void complete_submitted_syncs();
  void change_directory(FilePointer file, std::string new_name);
  WorldTime draw_completion_time(DurationRange latency);
  Status get_sync_status() const;
  Status make_full_error() const;

  SimulatedWorld& world_;
  const std::string directory_;
  DiskOptions options_;
  Observer observer_ = [](const std::string&, bool) {};
  WorldTime stalled_until_{0};
  WorldTime cache_empty_time_{0};
  bool is_stalled_ = false;
  std::vector<Task> stalled_operations_;
  std::vector<SubmittedSync> submitted_syncs_;
  bool is_sync_failing_ = false;
  bool is_full_ = false;
  bool lacks_descriptors_ = false;
  // The file name, which is empty if there is none, and the offset.
  std::pair<std::string, uint64_t> unreadable_block_;
  Directory files_;
  Directory durable_files_;
  std::deque<DirectoryChange> unsynced_changes_;
  uint64_t change_count_ = 0;
};

}  // namespace minitx
