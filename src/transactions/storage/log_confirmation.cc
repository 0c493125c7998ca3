#include "storage/log_confirmation.h"

#include "base/errors.h"
#include "storage/checksum.h"

namespace minitx {
namespace {

// It lies in one sector, so a power loss leaves the old or the new value.
struct StoredConfirmation {
  uint64_t checksum = 0;
  NewestSegment end;
};

}  // namespace

StatusOr<NewestSegment> read_log_confirmation(Disk& disk) {
  if (!disk.has_file(kConfirmationName)) return NewestSegment{};
  MINITX_ASSIGN_OR_RETURN(const auto file, disk.open_file(kConfirmationName, OpenMode::kExisting));
  AlignedBuffer block;
  if (!file->read_blocking(0, block.reset(kDiskBlockBytes)).ok()) return NewestSegment{};
  const ByteView contents = block.get_view().substr(0, sizeof(StoredConfirmation));
  const auto stored = load_fixed<StoredConfirmation>(contents);
  return stored.checksum == compute_leading_checksum(contents) ? stored.end : NewestSegment{};
}

void LogConfirmationWriter::store_end(const NewestSegment& end, Task on_durable) {
  store_fixed(block_.extend(sizeof(StoredConfirmation)), StoredConfirmation{.end = end});
  store_fixed(block_.get_data(), compute_leading_checksum(block_.get_view()));
  block_.pad_to_block();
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
