// Runs disk operations one after another, under the engine's error policy.
#pragma once

#include <deque>
#include <memory>

#include "storage/storage_context.h"

namespace minitx {

// Adapts `callback` to a sync. A failed sync is never repeated, because the kernel may have dropped
// the data.
DiskCallback make_sync_callback(DiskCallback callback);

// An operation that fails with kResourceExhausted is repeated until it succeeds. Any other failure
// goes to StorageHandler::handle_storage_failure and stops the queue for good. The destructor drops
// the remaining entries.
class DiskQueue {
 public:
  // Starts an operation, and may call `callback` before it returns.
  using Operation = absl::AnyInvocable<void(DiskCallback callback)>;

  explicit DiskQueue(StorageContext& context);
  ~DiskQueue();

  void push(Operation operation);
  // `task` runs inside this call if the queue is empty. It may destroy the queue.
  void push_task(Task task);

  // The next three take the pointer by reference, and use it when their turn has come.
  void push_open(const std::string& name, std::unique_ptr<File>& file);
  void push_create(const std::string& name, std::unique_ptr<File>& file);
  void push_sync(const std::unique_ptr<File>& file);
  void push_directory_sync();

  // Returns whether the current operation has failed with kResourceExhausted.
  bool is_blocked() const { return is_blocked_; }

 private:
  struct Entry {
    Operation operation;
    Task task;
  };

  void run_entries();
  void handle_result(Status status);
  void set_blocked(bool is_blocked);

  StorageContext& context_;
  std::deque<Entry> entries_;
  bool is_running_ = false;
  bool is_inside_operation_ = false;
  bool is_blocked_ = false;
  Timer timer_;
  // Callbacks hold weak references to this.
  std::shared_ptr<DiskQueue*> self_;
};

}  // namespace minitx
