#include "storage/log_confirmation.h"

#include <algorithm>
#include <array>

#include "base/errors.h"
#include "storage/checksum.h"

namespace minitx {
namespace {

// It lies in one sector, so a power loss leaves the old or the new value.
struct StoredConfirmation {
  uint64_t checksum = 0;
  NewestSegment end;
};

// Damage to one sector leaves the other copy. Format version 4 has only the first.
constexpr std::array<size_t, 2> kCopyOffsets = {0, kDiskBlockBytes / 2};

}  // namespace

StatusOr<LogConfirmation> read_log_confirmation(Disk& disk) {
  if (!disk.has_file(kConfirmationName)) return LogConfirmation{};
  MINITX_ASSIGN_OR_RETURN(const auto file, disk.open_file(kConfirmationName, OpenMode::kExisting));
  AlignedBuffer block;
  if (!file->read_blocking(0, block.reset(kDiskBlockBytes)).ok()) {
    return LogConfirmation{.is_damaged = true};
  }
  LogConfirmation confirmation;
  for (const size_t offset : kCopyOffsets) {
    const ByteView contents = block.get_view().substr(offset, sizeof(StoredConfirmation));
    const auto stored = load_fixed<StoredConfirmation>(contents);
    if (stored.checksum == compute_leading_checksum(contents)) {
      confirmation.ends.push_back(stored.end);
    } else if (contents.find_first_not_of('\0') != ByteView::npos) {
      confirmation.is_damaged = true;
    }
  }
  return confirmation;
}

void LogConfirmationWriter::store_end(const NewestSegment& end, Task on_durable) {
  StoredConfirmation stored{.end = end};
  stored.checksum = compute_leading_checksum({reinterpret_cast<char*>(&stored), sizeof(stored)});
  std::fill_n(block_.extend(kDiskBlockBytes), kDiskBlockBytes, '\0');
  for (const size_t offset : kCopyOffsets) store_fixed(block_.get_data() + offset, stored);
  if (file_ == nullptr || file_->is_removed()) {
    queue_.push_create(kConfirmationName, file_);
    queue_.push_directory_sync();
  }
  queue_.push([this](DiskCallback callback) {
    file_->write_and_sync(0, block_.get_view(), std::move(callback));
  });
  queue_.push_task([this, on_durable = std::move(on_durable)]() mutable {
    block_.clear();
    on_durable();
  });
}

}  // namespace minitx
