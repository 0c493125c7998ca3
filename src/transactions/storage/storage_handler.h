// Events that the storage engine reports to its owner.
#pragma once

#include <absl/functional/any_invocable.h>

#include "minitx/status.h"
#include "minitx/types.h"

namespace minitx {

using StorageCallback = absl::AnyInvocable<void(Status)>;

// No handler method may destroy the Storage or call its open, format, truncate_log or
// begin_import; defer those with a timer.
class StorageHandler {
 public:
  virtual ~StorageHandler() = default;

  // Records from Log::append_record have become `batch`, which a primary streams to its followers.
  // Called once per batch, in log order, also from inside methods of Log and Storage, which it must
  // not call back except for getters.
  virtual void handle_sealed_batch(ByteView batch) = 0;
  // The synced LSN has advanced, a checkpoint has completed, or the write status may have changed.
  virtual void handle_storage_progress() = 0;
  // A range that Image::load_range has refused may now be loaded.
  virtual void handle_image_progress() = 0;
  // kCorruption: the checkpoint is damaged at the file and offset in the message, and memory has no
  // copy; import one, or stop. Any other code: an I/O operation failed; stop.
  virtual void handle_storage_failure(const Status& failure) = 0;
};

// For an owner that has no log or image in use.
class FailureOnlyStorageHandler : public StorageHandler {
 public:
  void handle_sealed_batch(ByteView) override {}
  void handle_storage_progress() override {}
  void handle_image_progress() override {}
};

}  // namespace minitx
