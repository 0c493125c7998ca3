// The base of an operation that writes to the directory of a stopped replica.
#pragma once

#include <memory>

#include "storage/storage.h"

namespace minitx {

class OfflineWriter : public FailureOnlyStorageHandler {
 public:
  // The writer owns itself until finish_writes, and is destroyed before its callback runs.
  static void run_writer(std::unique_ptr<OfflineWriter> self) {
    OfflineWriter& writer = *self;
    writer.self_ = std::move(self);
    writer.start_writes();
  }

 protected:
  OfflineWriter(Scheduler& scheduler, DiskCallback callback)
      : scheduler_(scheduler), callback_(std::move(callback)) {}

  virtual void start_writes() = 0;

  void finish_writes(const Status& status) {
    if (!self_) return;
    scheduler_.start_timer(TimePoint::min(), [self = std::move(self_), status]() mutable {
      DiskCallback callback = std::move(self->callback_);
      self.reset();
      callback(status);
    });
  }

 private:
  void handle_storage_failure(const Status& failure) override { finish_writes(failure); }

  Scheduler& scheduler_;
  DiskCallback callback_;
  std::unique_ptr<OfflineWriter> self_;
};

}  // namespace minitx
