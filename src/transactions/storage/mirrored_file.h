// A value that is replaced atomically, stored in the files <name>.0 and <name>.1.
//
// An update overwrites one copy and then the other, each only while the other is valid. A crash
// tears at most one, damage to one is harmless, and an update of equal size needs neither disk
// space nor a file system journal commit.
#pragma once

#include <array>

#include "storage/aligned_buffer.h"
#include "storage/disk_queue.h"
#include "storage/paced_transfer.h"

namespace minitx {

struct MirroredValue {
  uint64_t generation = 0;  // Counts updates; 0 if there is no value.
  Bytes payload;
  // The copy that is invalid or older, if there is one.
  std::optional<size_t> stale_copy_index;
  // An earlier release has written a copy.
  bool has_old_version = false;
};

// Returns the newest valid copy. Fails with kNotFound if no value was ever stored completely.
StatusOr<MirroredValue> read_mirrored_value(Disk& disk, const std::string& name);
// Like read_mirrored_value, but returns an empty value if the files are missing or damaged.
StatusOr<MirroredValue> read_value_to_overwrite(Disk& disk, const std::string& name);

class MirroredFile {
 public:
  // Makes `current`, the result of read_mirrored_value or else an empty value, durable in both
  // copies, with the current format version.
  MirroredFile(StorageContext& context, std::string name, const MirroredValue& current);

  bool has_value() const { return generation_ > 0; }
  // The next store creates such a copy again.
  bool has_removed_copy() const { return is_copy_removed(0) || is_copy_removed(1); }
  // Reads both copies by name once the earlier values are durable, and then runs `on_verified`,
  // possibly inside this call. A copy that lacks the latest value counts as removed. Blocks.
  void verify_copies(Task on_verified);
  void store(Bytes payload);
  // Like store for a large value. Another thread calls `fill`, which writes the `payload_bytes` of
  // the payload, before the value is durable. Precondition: has_value().
  void store_encoded(size_t payload_bytes, absl::AnyInvocable<void(char*)> fill);
  // Runs `task` once every earlier value is durable in both copies; possibly inside this call.
  void wait_until_durable(Task task) { queue_.push_task(std::move(task)); }

 private:
  bool is_copy_removed(size_t index) const;
  void push_encode(uint64_t generation, Bytes payload);
  // Sizes `buffer_` for a copy, and returns the address of its payload.
  char* begin_copy(size_t payload_bytes);
  void finish_copy(uint64_t generation, size_t payload_bytes);
  bool is_large() const { return buffer_.get_size() > transfer_.get_piece_bytes(); }
  void push_writes();
  void push_write(size_t copy_index);
  // Writes copy 1 if it is invalid.
  void push_verification();
  void write_copy(size_t copy_index, DiskCallback callback);

  Disk& disk_;
  const std::string name_;
  uint64_t generation_;
  std::array<bool, 2> is_created_ = {};
  std::array<bool, 2> is_invalid_ = {};
  // A value of this process has exceeded one sector, so a write may tear.
  bool may_tear_ = false;
  AlignedBuffer buffer_;
  AlignedBuffer verification_buffer_;
  PacedTransfer transfer_;
  std::array<std::unique_ptr<File>, 2> copies_;
  DiskQueue queue_;
};

}  // namespace minitx
