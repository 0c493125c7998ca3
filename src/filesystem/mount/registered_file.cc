#include "mount/registered_file.h"

#include <liburing.h>
#include <spdlog/spdlog.h>
#include <unistd.h>

#include <algorithm>
#include <system_error>

namespace minitx::mount {

std::optional<RegisteredFileTable::Slot> RegisteredFileTable::allocate_slot() {
  constexpr uint32_t kMaxSlotCount = 1024;
  const std::scoped_lock lock(mutex_);
  if (free_slots_.empty()) {
    io_uring_params parameters = {};
    int result = io_uring_setup(1, &parameters);
    FileDescriptor ring(std::max(result, -1));
    // RLIMIT_NOFILE also limits the slots of one ring.
    const io_uring_rsrc_register slots = {
        .nr = std::min<uint32_t>(kMaxSlotCount, sysconf(_SC_OPEN_MAX)),
        .flags = IORING_RSRC_REGISTER_SPARSE};
    if (ring.is_open())
      result = io_uring_register(ring.get(), IORING_REGISTER_FILES2, &slots, sizeof(slots));
    if (result < 0) {
      if (!std::exchange(has_logged_error_, true)) {
        spdlog::warn("cannot create an io_uring, so a writer can get a write lease: {}",
                     std::generic_category().message(-result));
      }
      return std::nullopt;
    }
    for (uint32_t index = 0; index < slots.nr; ++index) free_slots_.push_back({ring.get(), index});
    rings_.push_back(std::move(ring));
  }
  const Slot slot = free_slots_.back();
  free_slots_.pop_back();
  return slot;
}

void RegisteredFileTable::free_slot(Slot slot) {
  const std::scoped_lock lock(mutex_);
  free_slots_.push_back(slot);
}

RegisteredFile::~RegisteredFile() {
  store_file(FileDescriptor());
  table_->free_slot(slot_);
}

void RegisteredFile::store_file(const FileDescriptor& file) const {
  // A descriptor of -1 empties the slot.
  const int descriptor = file.get();
  const io_uring_rsrc_update update = {.offset = slot_.index,
                                       .data = reinterpret_cast<uintptr_t>(&descriptor)};
  io_uring_register(slot_.ring_descriptor, IORING_REGISTER_FILES_UPDATE, &update, 1);
}

}  // namespace minitx::mount
