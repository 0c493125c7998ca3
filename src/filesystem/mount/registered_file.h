// Keeps a file open as a registered file of an io_uring. Like a HiddenFile, it is neither a
// descriptor nor a mapping. Unlike one, it does not count towards its user's descriptors in flight,
// above whose limit that user's other processes get ETOOMANYREFS.
#pragma once

#include <list>
#include <memory>
#include <mutex>
#include <optional>
#include <vector>

#include "base/file_descriptor.h"

namespace minitx::mount {

// Thread-safe. It adds a ring whenever all slots are in use.
class RegisteredFileTable {
 public:
  struct Slot {
    int ring_descriptor = -1;
    uint32_t index = 0;
  };

  // Returns std::nullopt if the kernel refuses a further ring.
  std::optional<Slot> allocate_slot();
  void free_slot(Slot slot);

 private:
  std::mutex mutex_;
  std::list<FileDescriptor> rings_;
  std::vector<Slot> free_slots_;
  bool has_logged_error_ = false;
};

class RegisteredFile {
 public:
  // Takes over `slot`, which is of `table`.
  RegisteredFile(std::shared_ptr<RegisteredFileTable> table, RegisteredFileTable::Slot slot)
      : table_(std::move(table)), slot_(slot) {}
  RegisteredFile(const RegisteredFile&) = delete;
  RegisteredFile& operator=(const RegisteredFile&) = delete;
  ~RegisteredFile();

  // Replaces the stored file. This works on a thread with its own descriptors, if it has kept the
  // ring's.
  void store_file(const FileDescriptor& file) const;
  int get_ring_descriptor() const { return slot_.ring_descriptor; }

 private:
  std::shared_ptr<RegisteredFileTable> table_;
  RegisteredFileTable::Slot slot_;
};

}  // namespace minitx::mount
