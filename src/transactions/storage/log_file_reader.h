// Reads one file front to back through a small buffer, for the scan of the log.
#pragma once

#include "storage/aligned_buffer.h"

namespace minitx {

class LogFileReader {
 public:
  // Each read of the disk has at least `read_bytes`, unless the file ends first.
  explicit LogFileReader(uint64_t read_bytes) : read_bytes_(read_bytes) {}

  Status open_file(Disk& disk, const std::string& name);
  // In whole blocks.
  uint64_t get_file_bytes() const { return file_bytes_; }
  // Returns the bytes from `offset`, a multiple of kDiskBlockBytes: at least `min_bytes`, unless
  // the file ends first. The view is valid until the next call. Blocks.
  // An unreadable block reads as zeros.
  ByteView read_from(uint64_t offset, uint64_t min_bytes);
  // Considers only the blocks that have been read.
  bool has_unreadable_block(uint64_t offset, uint64_t length) const;

 private:
  const uint64_t read_bytes_;
  std::unique_ptr<File> file_;
  uint64_t file_bytes_ = 0;
  // The file offset of `buffer_`.
  uint64_t buffer_offset_ = 0;
  AlignedBuffer buffer_;
  std::vector<uint64_t> unreadable_offsets_;
};

}  // namespace minitx
