#include "storage/disk_queue.h"

#include <spdlog/spdlog.h>

#include "base/errors.h"

namespace minitx {
namespace {

Status open_existing_file(Disk& disk, const std::string& name, std::unique_ptr<File>& file) {
  MINITX_ASSIGN_OR_RETURN(file, disk.open_file(name, OpenMode::kExisting));
  return {};
}

}  // namespace

DiskCallback make_sync_callback(DiskCallback callback) {
  return [callback = std::move(callback)](const Status& status) mutable {
    callback(status.ok() ? status : Status(StatusCode::kIoError, status.message()));
  };
}

DiskQueue::DiskQueue(StorageContext& context)
    : context_(context), timer_(context.scheduler), self_(std::make_shared<DiskQueue*>(this)) {}

DiskQueue::~DiskQueue() { context_.blocked_queue_count -= is_blocked_ ? 1 : 0; }

void DiskQueue::push(Operation operation) {
  entries_.push_back({.operation = std::move(operation)});
  if (!is_running_) run_entries();
}

void DiskQueue::push_task(Task task) {
  entries_.push_back({.task = std::move(task)});
  if (!is_running_) run_entries();
}

void DiskQueue::push_create(const std::string& name, std::unique_ptr<File>& file) {
  push([this, name, &file](DiskCallback callback) {
    context_.disk.create_file(name, [this, self = std::weak_ptr(self_), name, &file,
                                     callback = std::move(callback)](Status status) mutable {
      if (self.expired()) return;
      if (status.ok()) status = open_existing_file(context_.disk, name, file);
      if (status.code() != StatusCode::kNotFound) return callback(status);
      // Memory may hold the only copy of the data, so this must not end the process.
      callback(make_error(StatusCode::kResourceExhausted,
                          "the new file or the data directory has been removed: {}",
                          status.message()));
    });
  });
}

void DiskQueue::push_open(const std::string& name, std::unique_ptr<File>& file) {
  push([this, name, &file](DiskCallback callback) {
    callback(open_existing_file(context_.disk, name, file));
  });
}

void DiskQueue::push_sync(const std::unique_ptr<File>& file) {
  push([&file](DiskCallback callback) { file->sync(make_sync_callback(std::move(callback))); });
}

void DiskQueue::push_directory_sync() {
  push([this](DiskCallback callback) {
    context_.disk.sync_directory(make_sync_callback(std::move(callback)));
  });
}

void DiskQueue::run_entries() {
  is_running_ = true;
  std::weak_ptr<DiskQueue*> self = self_;
  while (!entries_.empty() && !entries_.front().operation) {
    Task task = std::move(entries_.front().task);
    entries_.pop_front();
    task();
    if (self.expired()) return;
  }
  is_running_ = !entries_.empty();
  if (!is_running_) return;
  is_inside_operation_ = true;
  entries_.front().operation([self = std::move(self)](Status status) {
    if (self.expired()) return;
    DiskQueue* queue = *self.lock();
    queue->handle_result(std::move(status));
  });
  is_inside_operation_ = false;
}

void DiskQueue::handle_result(Status status) {
  if (is_inside_operation_) {
    timer_.defer([this, status = std::move(status)] { handle_result(status); });
  } else if (status.ok()) {
    entries_.pop_front();
    set_blocked(false);
    run_entries();
  } else if (status.code() == StatusCode::kResourceExhausted) {
    context_.full_disk_status = std::move(status);
    timer_.start_after(context_.options.full_disk_retry_delay, [this] {
      context_.release_disk_space();
      run_entries();
    });
    set_blocked(true);
  } else {
    context_.handler.handle_storage_failure(status);
  }
}

void DiskQueue::set_blocked(bool is_blocked) {
  if (is_blocked == is_blocked_) return;
  is_blocked_ = is_blocked;
  context_.blocked_queue_count += is_blocked ? 1 : -1;
  if (is_blocked) {
    spdlog::warn("waiting for disk space or a descriptor: {}", context_.full_disk_status.message());
  }
  context_.handler.handle_storage_progress();
}

}  // namespace minitx
