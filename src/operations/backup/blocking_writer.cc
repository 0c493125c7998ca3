#include "backup/blocking_writer.h"

#include "base/errors.h"
#include "runtime/event_loop.h"
#include "storage/storage.h"

namespace minitx {

WaitFunction make_wait_function(EventLoop& loop) {
  return [&loop](absl::FunctionRef<bool()> is_done) { loop.run_until(is_done); };
}

void BlockingWriter::begin_file(const std::string& name) {
  file_offset_ = 0;
  queue_.push_create(name, file_);
}

Status BlockingWriter::append_buffer(AlignedBuffer& buffer) {
  if (buffer.get_size() == 0) return {};
  MINITX_RETURN_IF_ERROR(drain_queue());
  std::swap(buffer, buffer_);
  buffer.clear();
  queue_.push([this, offset = file_offset_](DiskCallback callback) {
    file_->write(offset, buffer_.get_view(), std::move(callback));
  });
  file_offset_ += buffer_.get_size();
  if (count_bytes_) count_bytes_(buffer_.get_size());
  return {};
}

Status BlockingWriter::finish_file() {
  queue_.push_sync(file_);
  queue_.push_directory_sync();
  return drain_queue();
}

Status BlockingWriter::store_mirrored_value(const std::string& name, Bytes payload) {
  mirrored_file_.emplace(context_, name, MirroredValue());
  mirrored_file_->store(std::move(payload));
  mirrored_file_->wait_until_durable([this] { is_done_ = true; });
  return wait_until_done();
}

Status BlockingWriter::remove_files() {
  MINITX_ASSIGN_OR_RETURN(const auto names, context_.disk.list_files());
  // The metadata marks a directory as complete, so its removal is durable before any other.
  for (const bool removes_metadata : {true, false}) {
    for (const std::string& name : names) {
      if (name.starts_with(kMetadataName) != removes_metadata) continue;
      MINITX_RETURN_IF_ERROR(context_.disk.remove_file(name));
    }
    queue_.push_directory_sync();
    MINITX_RETURN_IF_ERROR(drain_queue());
  }
  return {};
}

Status BlockingWriter::drain_queue() {
  queue_.push_task([this] { is_done_ = true; });
  return wait_until_done();
}

Status BlockingWriter::wait_until_done() {
  wait_until_([&] { return is_done_ || !failure_.ok() || context_.blocked_queue_count > 0; });
  if (std::exchange(is_done_, false)) return {};
  return failure_.ok() ? context_.full_disk_status : failure_;
}

}  // namespace minitx
