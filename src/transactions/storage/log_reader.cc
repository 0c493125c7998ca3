#include "storage/log_reader.h"

#include "base/errors.h"

namespace minitx {

LogReader::LogReader(Log& log, Lsn after_lsn)
    : log_(log), lsn_(after_lsn), timer_(log.context_.scheduler) {
  log_.readers_.push_back(this);
}

LogReader::~LogReader() { std::erase(log_.readers_, this); }

void LogReader::read_batches(Callback callback) {
  MINITX_CHECK(!callback_, "a log read is in progress: lsn={}", lsn_);
  callback_ = std::move(callback);
  timer_.defer([this] { start_read(); });
}

void LogReader::start_read() {
  const std::vector<ByteView> lists = log_.list_batches_in_memory();
  const Lsn memory_start_lsn =
      lists.empty() ? log_.get_sealed_lsn() : get_batch_header(lists.front()).previous_lsn;
  if (lsn_ >= memory_start_lsn) {
    uint64_t total_bytes = 0;
    for (const ByteView batches : lists) {
      // The visitor fails only to end the iteration.
      std::ignore = visit_batch_range(batches, lsn_, log_.get_sealed_lsn(), [&](ByteView batch) {
        if (total_bytes >= log_.context_.options.step_bytes) {
          return Status(StatusCode::kResourceExhausted, {});
        }
        total_bytes += batch.size();
        return collect_batch(batch);
      });
    }
    deliver_result({});
  } else if (const LogSpan* span = log_.index_.find_span_after(lsn_);
             span != nullptr && lsn_ >= log_.get_start_lsn()) {
    read_span(*span);
  } else {
    deliver_result(make_error(StatusCode::kNotFound,
                              "log records have been recycled: after_lsn={} start_lsn={}", lsn_,
                              log_.get_start_lsn()));
  }
}

void LogReader::read_span(const LogSpan& span) {
  const std::string& file_name = log_.index_.get_file_name(span);
  auto file = log_.context_.disk.open_file(file_name, OpenMode::kExisting);
  if (file.status().code() == StatusCode::kNotFound) {
    log_.mark_damaged(span.segment_sequence, span.last_lsn, file.status());
  }
  if (!file.ok()) return deliver_result(file.status());
  file_ = std::move(*file);
  file_->read(span.offset, buffer_.reset(span.size), [this, span, file_name](Status status) {
    // The segment may have been recycled during the read.
    if (lsn_ < log_.get_start_lsn()) return start_read();
    if (status.ok()) {
      status =
          visit_span_batches(log_.context_.disk, file_name, log_.log_id_, span, buffer_.get_view(),
                             lsn_, [this](ByteView batch) { return collect_batch(batch); });
    }
    if (!status.ok()) log_.mark_damaged(span.segment_sequence, span.last_lsn, status);
    deliver_result(convert_read_error(status));
  });
}

Status LogReader::collect_batch(ByteView batch) {
  batches_.emplace_back(batch);
  return {};
}

void LogReader::deliver_result(const Status& status) {
  if (status.ok() && !batches_.empty()) lsn_ = get_batch_header(batches_.back()).get_last_lsn();
  using Result = StatusOr<std::vector<Bytes>>;
  std::vector<Bytes> batches = std::exchange(batches_, {});
  std::exchange(callback_, nullptr)(status.ok() ? Result(std::move(batches)) : Result(status));
}

}  // namespace minitx
