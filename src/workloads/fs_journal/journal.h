// The acknowledged state of every file of a run, in memory that outlives the client processes.
#pragma once

#include <array>
#include <atomic>
#include <memory>
#include <span>
#include <string>

#include "fs_journal/file_state.h"

namespace minitx::fs_bench {

// Valid whenever its process is killed. All-zero bytes mean that the file does not exist.
class FileRecord {
 public:
  const FileState& get_state() const { return states_[(step_ / 2) % 2]; }
  // The pending state if there is one, else the previous one.
  const FileState& get_other_state() const {
    return is_other_state_torn_ ? get_state() : states_[1 - (step_ / 2) % 2];
  }
  // False while the state can be rolled back.
  bool is_verifiable() const { return !is_unverifiable_; }
  void set_verifiable(bool is_verifiable) { is_unverifiable_ = !is_verifiable; }
  bool is_pending() const { return step_ % 2 == 1; }

  // Call before the update is sent. Returns the pending state.
  FileState& begin_update(const FileState& state);
  void finish_update() { ++step_; }
  // The update certainly did not commit.
  void cancel_update() { --step_; }
  // Stops tracking the present names, which may stay in the file system.
  void reset_file_state();

 private:
  std::array<FileState, 2> states_;
  std::atomic<uint32_t> step_;
  std::atomic<bool> is_other_state_torn_;
  std::atomic<bool> is_unverifiable_;
};

class Journal {
 public:
  // With an empty `path`, the memory is shared only with child processes.
  static StatusOr<std::unique_ptr<Journal>> create(const std::string& path, uint32_t run_id,
                                                   uint32_t file_count);
  static StatusOr<std::unique_ptr<Journal>> open(const std::string& path);
  Journal(const Journal&) = delete;
  Journal& operator=(const Journal&) = delete;
  // Fails if `path` holds anything but a journal, which create would overwrite.
  static Status check_replaceable(const std::string& path);
  ~Journal();

  std::span<FileRecord> get_records() const;
  FileKey get_key(const FileRecord& record) const;

  // Checks that each file has its acknowledged state, or that of the update in flight. Blocks, and
  // returns the number of files checked.
  StatusOr<uint64_t> verify(fs::FileSystem& file_system) const;

 private:
  struct Header;
  struct Report;

  Journal(Header* header, size_t size_bytes) : header_(header), size_bytes_(size_bytes) {}
  static StatusOr<std::unique_ptr<Journal>> map_file(int descriptor, size_t size_bytes,
                                                     const std::string& path);
  Task<> verify_record(fs::FileSystem& file_system, const FileRecord& record, Report& report) const;

  Header* header_;
  size_t size_bytes_;
};

}  // namespace minitx::fs_bench
