// The log that all replicas of a host share.
#pragma once

#include "floor_probe/host.h"

namespace minitx::floor_probe {

// A thread group-commits as many bytes as were appended to a prewritten circular file. Positions
// count appended bytes. Must live until the process exits.
class HostLog {
 public:
  // With an empty `directory`, appended bytes count as synced. Each sync sends `signal`.
  HostLog(const std::string& directory, RelaySignal& signal);

  // Returns the position of their end.
  uint64_t append_bytes(size_t size) { return end_position_ += size; }
  // Lets the thread write what has been appended.
  void request_sync();
  uint64_t get_synced_position() const {
    return file_.is_open() ? synced_position_.load() : end_position_;
  }

 private:
  [[noreturn]] void run_writer();
  void write_blocks(size_t offset, size_t size);

  RelaySignal& signal_;
  FileDescriptor file_;
  SharedArray<char> buffer_;  // Page-aligned, as O_DIRECT requires.
  uint64_t end_position_ = 0;
  std::atomic<uint64_t> requested_position_ = 0;
  std::atomic<uint64_t> synced_position_ = 0;
};

}  // namespace minitx::floor_probe
