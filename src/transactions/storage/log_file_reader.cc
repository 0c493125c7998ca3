#include "storage/log_file_reader.h"

#include <algorithm>
#include <cstring>

#include "base/errors.h"

namespace minitx {

Status LogFileReader::open_file(Disk& disk, const std::string& name) {
  MINITX_ASSIGN_OR_RETURN(file_, disk.open_file(name, OpenMode::kExisting));
  file_bytes_ = round_up_to_block(file_->get_size());
  buffer_offset_ = 0;
  buffer_.clear();
  unreadable_offsets_.clear();
  return {};
}

ByteView LogFileReader::read_from(uint64_t offset, uint64_t min_bytes) {
  if (offset >= file_bytes_) return ByteView();
  min_bytes = round_up_to_block(std::min(min_bytes, file_bytes_ - offset));
  const bool is_buffered = offset >= buffer_offset_ && offset - buffer_offset_ < buffer_.get_size();
  const ByteView kept = is_buffered ? buffer_.get_view().substr(offset - buffer_offset_) : "";
  if (kept.size() >= min_bytes) return kept;

  char* const start = buffer_.reset(kept.size()).data();
  if (!kept.empty()) std::memmove(start, kept.data(), kept.size());
  buffer_offset_ = offset;
  const uint64_t read_offset = offset + kept.size();
  const uint64_t size =
      std::min(std::max(min_bytes - kept.size(), read_bytes_), file_bytes_ - read_offset);
  const std::span<char> output(buffer_.extend(size), size);
  if (file_->read_blocking(read_offset, output).ok()) return buffer_.get_view();
  for (uint64_t position = 0; position < size; position += kDiskBlockBytes) {
    const std::span<char> block = output.subspan(position, kDiskBlockBytes);
    if (file_->read_blocking(read_offset + position, block).ok()) continue;
    std::ranges::fill(block, '\0');
    unreadable_offsets_.push_back(read_offset + position);
  }
  return buffer_.get_view();
}

bool LogFileReader::has_unreadable_block(uint64_t offset, uint64_t length) const {
  return std::ranges::any_of(unreadable_offsets_, [&](uint64_t block_offset) {
    return block_offset >= offset && block_offset - offset < length;
  });
}

}  // namespace minitx
